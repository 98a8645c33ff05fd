"""A backup in a bucket loses saved work, keeps erased data, or takes a failing bucket for an empty or a damaged one."""

import itertools
import os
import random
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from unittest import mock

from bucket import GATEWAY_PORT, KEYS, READERS_KEYS, S3_PORT, URL, Bucket, Gateway, endpoint
from cases.backups import _lacking, _open, _rebuild
from cases.following import _wait_for_the_backup
from catalogue import Seen, case
from processes import HOST, Device, Json, Process
from rig import Ran, Rig
from waits import NEVER, Repeating, need, now, shell, until, waited

# It is sent in three parts.
VIDEO_BYTES = 20 << 20


def _start(rig: Rig) -> tuple[Bucket, Device]:
    bucket = Bucket(rig)
    os.environ.update(KEYS | endpoint(S3_PORT))
    rig.start()
    return bucket, rig.device("tablet")


@contextmanager
def _set(variables: dict[str, str]) -> Iterator[None]:
    with mock.patch.dict(os.environ, variables):
        yield


def _write(tablet: Device, photo_bytes: int = 300_000) -> list[Json]:
    return [tablet.save("order", {"n": 1}), tablet.save("photo", os.urandom(photo_bytes))]


def _run(rig: Rig, *more: object) -> Ran:
    return rig.attempt("cluster", "backup", rig.cluster, URL, *more)


def _spawn(rig: Rig, name: str, port: int, *more: object) -> Process:
    command = Process(rig.program, rig.folder / name)
    rig.processes.append(command)
    command.environment = endpoint(port)
    command.spawn("cluster", "backup", rig.cluster, URL, *more)
    return command


def _lose_all(rig: Rig) -> None:
    for process in rig.processes:
        if not isinstance(process, Bucket):
            process.kill()


def _restore_all(rig: Rig, written: Sequence[Json]) -> Seen:
    """With a credential that can only read."""
    _lose_all(rig)
    with _set(READERS_KEYS):
        verified = rig.attempt("verify", URL, "--strict")
        _rebuild(rig)
        restored = rig.attempt("cluster", "restore", rig.cluster, URL, "--yes")
    _open(rig)
    lacking = _lacking(rig, written)
    is_wrong = verified.code != 0 or restored.code != 0 or lacking > 0
    return is_wrong, f"verify gave {verified}; restore gave {restored}; {lacking} of {len(written)} objects are lacking"


@case(100)
def kills_and_outages_cost_a_backup_in_a_bucket_saved_work(rig: Rig) -> Seen:
    bucket, tablet = _start(rig)
    gateway, written = Gateway(), _write(tablet, VIDEO_BYTES)
    follower = _spawn(rig, "follower", GATEWAY_PORT, "--follow")
    with Repeating(0.2, lambda: written.extend(_write(tablet, 40_000))):
        _wait_for_the_backup(rig)
        for _ in range(0 if rig.is_control else 2):
            written.append(tablet.save("photo", os.urandom(VIDEO_BYTES)))
            time.sleep(random.random())
            follower.kill()
            follower = _spawn(rig, "follower", GATEWAY_PORT, "--follow")
            _wait_for_the_backup(rig)
        if not rig.is_control:
            # The bucket does what it is asked, and every third answer is lost.
            answers = itertools.count()
            gateway.after = lambda *_: 503 if next(answers) % 3 == 0 else None
            time.sleep(5)
            gateway.after = lambda *_: None
            bucket.pause()
            until(
                lambda: "does not answer" in rig.instep("cluster", "status", rig.cluster), "status tells of it", 90, 1
            )
            bucket.resume()
    _wait_for_the_backup(rig)
    if not follower.is_running():
        return True, "the command has ended"
    return _restore_all(rig, written)


@case(70)
def two_writers_damage_a_backup_in_a_bucket(rig: Rig) -> Seen:
    """All requests of the first are held up while the second takes over, writes and prunes. Then they arrive."""
    _, tablet = _start(rig)
    gateway, written, erased = Gateway(), _write(tablet), tablet.save("photo", os.urandom(50_000))["id"]
    first = _spawn(rig, "first", GATEWAY_PORT, "--follow")
    _wait_for_the_backup(rig)
    if rig.is_control:
        return _restore_all(rig, written)
    refused = _run(rig)
    if refused.code != 1 or "another backup is using it" not in refused.error:
        return True, f"a run beside the follower gave {refused}"
    is_held, may_pass = threading.Event(), threading.Event()

    def hold(method: str, path: str) -> None:
        if method == "PUT" and "/segments/" in path:
            is_held.set()
        if is_held.is_set():
            may_pass.wait()

    gateway.before = hold
    written += _write(tablet)
    need(is_held.wait(30), "the first is writing a segment")
    first.pause()
    rig.instep("space", "erase", rig.space, erased, "--yes", *rig.admin)
    run = _run(rig, "--undo-days", 0)
    second = _spawn(rig, "second", S3_PORT, "--follow")
    written += _write(tablet)
    _wait_for_the_backup(rig)
    may_pass.set()
    first.resume()
    code = first.exit_code()
    written += _write(tablet)
    _wait_for_the_backup(rig)
    if run.code != 0 or code != 1 or not first.has_logged("another backup") or not second.is_running():
        return True, f"the run gave {run}; the first ended with {code}; the second runs: {second.is_running()}"
    return _restore_all(rig, written)


@case(60)
def a_bucket_that_cannot_be_used_passes_for_an_empty_one(rig: Rig) -> Seen:
    bucket, tablet = _start(rig)
    gateway, written = Gateway(), _write(tablet)
    need(_run(rig).code == 0, "a run succeeds")
    stored, wrong = {path: bucket.read(path) for path in bucket.paths()}, []
    gateway.before = lambda *_: 404
    faults = [
        (URL, {"AWS_SECRET_ACCESS_KEY": "wrong"}, "AWS_SECRET_ACCESS_KEY"),
        (URL, {"AWS_ACCESS_KEY_ID": "nobody"}, "AWS_ACCESS_KEY_ID"),
        (URL, {"AWS_ACCESS_KEY_ID": ""}, "set AWS_ACCESS_KEY_ID"),
        (URL, {"AWS_ENDPOINT_URL": ""}, "set AWS_ENDPOINT_URL"),
        (URL, endpoint(GATEWAY_PORT), "does not answer"),
        (URL, endpoint(GATEWAY_PORT + 1), "does not answer"),
        ("s3://misspelt/prod", {}, "NoSuchBucket"),
    ]
    for url, variables, words in [] if rig.is_control else faults:
        lines = [("cluster", "backup", rig.cluster, url), ("cluster", "restore", rig.cluster, url, "--yes")]
        for line in (*lines, ("verify", url)):
            with _set(variables):
                ran = rig.attempt(*line)
            if ran.code not in (1, 2) or words not in ran.error or ran.out:
                wrong.append(f"{line[:2]} with {variables} gave {ran}")
    with _set(READERS_KEYS):
        follower = _run(rig, "--follow")
    elsewhere = rig.attempt("cluster", "backup", rig.cluster, "s3://backups")
    is_changed = stored != {path: bucket.read(path) for path in bucket.paths()}
    # As a server answers that ignores conditions.
    gateway.before, gateway.after = lambda *_: None, lambda _method, _path, status: 200 if status == 412 else None
    with _set(endpoint(GATEWAY_PORT)):
        unconditional = rig.attempt("cluster", "backup", rig.cluster, f"{URL}2")
    refusals = {"AccessDenied": follower, "not empty": elsewhere, "conditional writes": unconditional}
    wrong += [str(ran) for words, ran in refusals.items() if ran.code != 1 or words not in ran.error]
    if wrong or is_changed:
        return True, f"{wrong}; the backup has changed: {is_changed}"
    return _restore_all(rig, written)


def _fail_from(gateway: Gateway, first: int) -> list[str]:
    """Requests from this one on get a proxy's "not found". The lock's pass, so that the next run need not wait."""
    numbers, failed = itertools.count(), list[str]()

    def answer(_: str, path: str) -> int | None:
        if path.endswith("/.lock") or next(numbers) < first:
            return None
        failed.append(path)
        return 404

    gateway.before = answer
    return failed


@case(90)
def an_outage_at_some_request_passes_for_damage_or_keeps_erased_data(rig: Rig) -> Seen:
    bucket, tablet = _start(rig)
    gateway, written, erased = Gateway(), _write(tablet), []
    for first in itertools.count(1000 if rig.is_control else 0):
        erased.append(tablet.save("photo", os.urandom(20_000))["id"])
        run = _run(rig, "--undo-days", 0)
        kept = [path for path in bucket.paths() if any(tree in path for tree in erased[:-1])]
        if run.code != 0 or "warning" in run.error or kept:
            return True, f"after an outage from request {first - 1} on, a run gave {run}, and has kept {kept}"
        rig.instep("space", "erase", rig.space, erased[-1], "--yes", *rig.admin)
        failed = _fail_from(gateway, first)
        with _set(endpoint(GATEWAY_PORT)):
            run = _run(rig, "--undo-days", 0)
        verified = rig.attempt("verify", URL)
        if "damaged" in run.error or verified.code != 0:
            return True, f"with an outage from request {first} on, a run gave {run}, and then verify gave {verified}"
        if not failed:
            break
        # The backup stays short, so that the outage comes to the end of a run.
        if first % 4 == 3:
            bucket.remove("prod?recursive=true")
    for first in itertools.count():
        failed = _fail_from(gateway, first)
        with _set(endpoint(GATEWAY_PORT)):
            verified = rig.attempt("verify", URL)
        if not failed:
            return _restore_all(rig, written)
        if verified.code != 1 or "does not answer" not in verified.error:
            return True, f"with an outage from request {first} on, verify gave {verified}"
    raise AssertionError


@case(30)
def an_outage_has_a_restore_save_changes_without_their_payloads(rig: Rig) -> Seen:
    _, tablet = _start(rig)
    gateway, written = Gateway(), _write(tablet)
    need(_run(rig).code == 0, "a run succeeds")
    tablet.kill()
    _rebuild(rig)
    for first in itertools.count(1000 if rig.is_control else 0):
        failed = _fail_from(gateway, first)
        with _set(endpoint(GATEWAY_PORT)):
            restored = rig.attempt("cluster", "restore", rig.cluster, URL, "--yes")
        if not failed:
            break
        if restored.code != 1 or "does not answer" not in restored.error:
            return True, f"with an outage from request {first} on, the restore gave {restored}"
    _open(rig)
    lacking = _lacking(rig, written)
    return restored.code != 0 or lacking > 0, f"after {first} outages the restore gave {restored}; lacking: {lacking}"


@case(40)
def erased_data_stays_in_a_bucket(rig: Rig) -> Seen:
    """It is in a pack, in a payload, and in the parts of an upload that a kill has cut short."""
    bucket, tablet = _start(rig)
    gateway, written, secrets = Gateway(), _write(tablet), [os.urandom(size) for size in (2000, 90_000, VIDEO_BYTES)]
    erased = [tablet.save("photo", secret)["id"] for secret in secrets[:2]]
    need(_run(rig).code == 0, "a run succeeds")
    erased.append(tablet.save("photo", secrets[2])["id"])
    gateway.before = lambda method, path: 503 if method == "POST" and "uploadId" in path else None
    killed = _spawn(rig, "killed", GATEWAY_PORT)
    until(lambda: len(bucket.paths(".uploads")) == 3, "all parts of the video are stored")
    killed.kill()

    def count_stored() -> int:
        stored = [bucket.read(path) for path in bucket.paths() + bucket.paths(".uploads")]
        return sum(any(secret[500:532] in content for content in stored) for secret in secrets)

    need(count_stored() == 3, "the bucket has all three")
    rig.instep("space", "erase", rig.space, *erased, "--yes", *rig.admin)
    run = _run(rig, "--undo-days", 0)
    if run.code != 0 or count_stored():
        return True, f"a run gave {run}, and the bucket still has {count_stored()} of them"
    return _restore_all(rig, written)


@case(30)
def damage_in_a_bucket_goes_unnoticed_or_unmended(rig: Rig) -> Seen:
    bucket, tablet = _start(rig)
    written, unnoticed = _write(tablet, VIDEO_BYTES), []
    need(_run(rig).code == 0, "a run succeeds")
    for part, length in (
        [] if rig.is_control else itertools.product(("/payloads/", "/packs/", "/catalog"), (None, 9, 0))
    ):
        path = next(path for path in bucket.paths() if part in path)
        content = bytearray(bucket.read(path))
        content[len(content) // 2] ^= 1
        bucket.write(path, bytes(content[:length]))
        verified = rig.attempt("verify", URL)
        runs = [_run(rig, "--full", "--undo-days", 0) for _ in range(2)]
        if "damaged" not in verified.out or runs[-1].code != 0 or rig.attempt("verify", URL, "--strict").code != 0:
            unnoticed.append(f"{part} of length {length}: verify gave {verified}, and the runs {runs}")
    return (True, str(unnoticed)) if unnoticed else _restore_all(rig, written)


@case(20)
def a_buckets_certificate_is_not_checked(rig: Rig) -> Seen:
    _, tablet = _start(rig)
    written, port = _write(tablet), GATEWAY_PORT + 2
    key, certificate, settings = (rig.folder / name for name in ("tls.key", "tls.pem", "nginx.conf"))
    names = ("-subj", "/CN=bucket", "-addext", f"subjectAltName=IP:{HOST}", "-addext", "basicConstraints=CA:FALSE")
    shell("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key, "-out", certificate, *names)
    settings.write_text(
        f"""user root; pid {rig.folder}/nginx.pid; events {{}}
        http {{ access_log off; client_max_body_size 0; client_body_temp_path {rig.folder}/body;
          server {{ listen {HOST}:{port} ssl; ssl_certificate {certificate}; ssl_certificate_key {key};
            location / {{ proxy_pass http://{HOST}:{S3_PORT}; proxy_set_header Host $http_host; }} }} }}"""
    )
    shell("nginx", "-c", settings, "-e", rig.folder / "nginx.log")
    os.environ["AWS_ENDPOINT_URL"] = f"https://{HOST}:{port}"
    untrusted = _run(rig)
    os.environ["AWS_CA_BUNDLE"] = str(certificate)
    trusted = _run(rig)
    if untrusted.code != 1 or "certificate" not in untrusted.error or trusted.code != 0:
        return True, f"without its certificate a run gave {untrusted}, and with it {trusted}"
    return _restore_all(rig, written)


@case(40, is_by_name=True)
def a_backup_in_a_bucket_is_over_two_seconds_behind(rig: Rig) -> Seen:
    """Each request takes 50 ms more, as to a real region. Everything is killed at a random instant."""
    _, tablet = _start(rig)
    gateway, saved = Gateway(), list[tuple[float, Json]]()
    gateway.before = lambda *_: time.sleep(0.05)
    follower = _spawn(rig, "follower", GATEWAY_PORT, "--follow")
    _wait_for_the_backup(rig)
    with Repeating(0.02, lambda: saved.extend((now(), it) for it in _write(tablet))):
        time.sleep(12 + 3 * random.random())
        follower.kill()
        killed_at = now()
    _lose_all(rig)
    _rebuild(rig)
    rig.attempt("cluster", "restore", rig.cluster, URL, "--yes")
    _open(rig)
    office = rig.device("office")
    office.sync()
    lost_s = max([killed_at - at for at, it in saved if not office.has(it["id"])], default=0)
    return lost_s > 2, f"the last {max(lost_s, 0):.2f} s are lost, of {len(saved)} objects"


@case(30)
def a_backup_follows_on_into_an_emptied_bucket(rig: Rig) -> Seen:
    """All objects are deleted. If the catalog is being written just then, the backup is taken again."""
    bucket, tablet = _start(rig)
    _write(tablet)
    follower = _spawn(rig, "follower", S3_PORT, "--follow")
    _wait_for_the_backup(rig)
    for path in [] if rig.is_control else bucket.paths():
        if not path.endswith(".lock"):
            bucket.remove(path)
    _write(tablet)

    def has_noticed() -> bool:
        has_ended = not follower.is_running() and follower.has_logged("it has no backup")
        return has_ended or "it has no backup" not in rig.attempt("verify", URL).error

    return waited(has_noticed, 90, 1) == NEVER, f"it says: {follower.log_file.read_text()[-300:]}"
