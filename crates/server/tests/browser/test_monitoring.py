"""What an operator watches, checked with the operator's tools: the status page in Chromium, and metrics in promtool.

Needs `instep`, `chromium` and `promtool` on PATH. SCREENSHOT=FILE keeps a picture of the page.
"""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

CHECKOUT = Path(__file__).parents[4]
MARKUP = '<img src=x onerror="document.title=1">&amp; \u202e../"yard"'
ACCESS = ["--cluster", "c/cluster.toml", "--admin", "c/admin.key"]
expect.set_options(timeout=30_000)


def instep(*arguments, stdin=""):
    return subprocess.run(["instep", *arguments], input=stdin, stdout=subprocess.PIPE, text=True, check=True).stdout


def reserve_address(reservations):
    reservation = socket.socket()
    reservation.bind(("127.0.0.1", 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservations.append(reservation)
    return f"127.0.0.1:{reservation.getsockname()[1]}"


@pytest.fixture
def cluster(request, tmp_path, monkeypatch):
    """Three nodes, or as many as the test asks for, and a tablet. Yields node 0's URL and the nodes' processes."""
    monkeypatch.chdir(tmp_path)
    reservations, processes = [], []
    zones = "abc" * (getattr(request, "param", 3) // 3)
    instep("cluster", "init", "c", *(f"--node={reserve_address(reservations)}@<b>{zone}</b>" for zone in zones))
    pages = [reserve_address(reservations) for _ in zones]
    try:
        for index, page in enumerate(pages):
            files = ["--cluster=c/cluster.toml", f"--key=c/node-{index}.key", f"--data=data-{index}"]
            with open(f"node-{index}.log", "w") as log:
                command = ["instep", "node", "run", *files, f"--http={page}", "--log-format=json", "--threads=1"]
                processes.append(subprocess.Popen(command, stderr=log))
        space = instep("space", "create", MARKUP, *ACCESS).strip()
        tablet = instep("device", "init", "tablet", "--cluster=c/cluster.toml").strip()
        instep("space", "grant", space, tablet, "--role=writer", *ACCESS)
        monkeypatch.setenv("INSTEP_DEVICE", "tablet")
        instep("select", "--all", "--space", space)
        instep("cluster", "status", "c", "--wait=30")
        yield f"http://{pages[0]}/", processes
    finally:
        for process in processes:
            process.kill()
            process.wait()


@pytest.fixture
def page():
    quiet = ["--disable-background-networking", "--disable-component-update", "--disable-quic"]
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"), args=quiet).new_page()


def test_the_status_page_follows_the_cluster_and_keeps_names_as_text(cluster, page):
    url, nodes = cluster
    errors = []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda message: errors.append(message.text))
    page.goto(url)
    expect(page.get_by_role("status")).to_have_text("Healthy")
    expect(page.locator("#condition")).to_have_text("ready")
    expect(page.locator("#nodes td:nth-child(3)")).to_have_text(["<b>a</b>", "<b>b</b>", "<b>c</b>"])
    expect(page.locator("#peers td:nth-child(4)")).to_have_text(["connected", "connected"])
    name, _, digest, _, objects, _ = page.locator("#spaces td").all()
    assert name.text_content() == MARKUP
    assert page.locator("#largest td").first.text_content() == MARKUP
    assert page.locator("img, b").count() == 0
    assert page.title() == "instep node 0"
    expect(objects).to_have_text("0")

    Path("orders.jsonl").write_text('{"state": "open"}\n' * 1500)
    instep("import", "--records", "orders.jsonl", "--type", "order")
    instep("sync")
    expect(objects).to_have_text("1,500")
    expect(digest).to_have_text(json.loads(instep("status", "--json"))["digest"])
    saves = page.locator("figure", has_text="Changes saved per second")
    expect(saves.locator(".peak")).to_have_text(re.compile("peak [1-9]"))
    expect(saves.locator("polyline")).to_have_attribute("points", re.compile(r"^\S+( \S+){3}"))

    nodes[2].send_signal(signal.SIGKILL)
    expect(page.locator("#peers td:nth-child(4)")).to_have_text(["connected", "not connected"])
    expect(page.locator("#degraded")).to_be_visible()
    page.set_viewport_size({"width": 360, "height": 700})
    assert page.evaluate("document.documentElement.scrollWidth") <= 360
    assert errors == []
    nodes[0].send_signal(signal.SIGTERM)
    expect(page.get_by_role("status")).to_contain_text("no answer")
    assert nodes[0].wait() == 0
    logged = [json.loads(line)["fields"]["message"] for line in Path("node-0.log").read_text().splitlines()]
    # Whether it warns of its limit on open files depends on the machine.
    logged = [message for message in logged if not message.startswith("the limit on open files")]
    assert (logged[0], logged[-1]) == ("listening", "stopped")


def metric(url, name):
    metrics = urllib.request.urlopen(url + "metrics").read().decode()
    return float(re.search(rf"^instep_{name} (\S+)", metrics, re.MULTILINE)[1])


def comes_to_be(read, wanted):
    """A node that the machine holds up counts as down for a moment."""
    deadline = time.monotonic() + 30
    while (found := read()) != wanted:
        assert time.monotonic() < deadline, f"{found} is not {wanted}"
        time.sleep(0.1)


@pytest.mark.parametrize("cluster", [15], indirect=True)
def test_one_nodes_page_shows_the_whole_cluster_as_a_zone_dies_and_then_a_further_node(cluster, page):
    url, nodes = cluster
    for number in range(45):
        instep("space", "create", f"depot {number}", *ACCESS)
    Path("orders.jsonl").write_text('{"state": "open"}\n' * 500)
    instep("import", "--records", "orders.jsonl", "--type", "order")
    instep("sync")
    owners = {space["name"]: space["owners"] for space in json.loads(instep("space", "list", "--json", *ACCESS))}
    unused = instep("device", "init", "unused", "--cluster=c/cluster.toml").strip()
    instep("space", "grant", MARKUP, "--from=-", "--role=reader", *ACCESS, stdin=f"{unused} Ada Okafor\n")
    assert "Ada Okafor" in instep("cluster", "devices", "c")
    page.goto(url)
    expect(page.locator("#devices dd")).to_have_text(["2", "0", "0", "1"])
    assert page.locator("#silent td").all_text_contents() == [unused[:8], "never", "", MARKUP]
    served = urllib.request.urlopen(url + "v1/cluster/devices").read().decode()
    assert "Okafor" not in served and unused not in served
    verdict = page.get_by_role("status")
    expect(verdict).to_have_class("good")
    expect(page.locator("#largest small")).to_have_text("10 of 46")
    expect(page.locator("#largest td").first).to_have_text(MARKUP)
    # Whether they are low on disk space depends on the machine.
    expect(page.locator("#nodes tr", has_not_text="low on disk space")).to_have_count(0)
    page.get_by_label("list all").check()
    expect(page.locator("#nodes td:last-child")).to_have_text([re.compile(r"B \(\d+%\)$")] * 15)
    page.get_by_label("list all").uncheck()

    # The others of its own zone share no space with node 0, so it has no link to miss.
    nodes[3].send_signal(signal.SIGSTOP)
    expect(verdict).to_have_text("1 node of 15 down")
    nodes[3].send_signal(signal.SIGCONT)
    expect(verdict).to_have_class("good")

    for node in nodes[1::3]:
        node.kill()
    expect(verdict).to_have_text("Zone <b>b</b> is down")
    expect(verdict).to_have_class("bad")
    expect(page.locator("#zones td:nth-child(2)")).to_have_text(["5 of 5", "0 of 5", "5 of 5"])
    expect(page.locator("#degraded small")).to_have_text("10 of 46")
    expect(page.locator("#unavailable")).to_be_hidden()
    own = sum(0 in nodes for nodes in owners.values())
    comes_to_be(lambda: (metric(url, "spaces_degraded"), metric(url, "spaces_unavailable")), (own, 0))

    (further,) = (node for node in min(owners.values(), key=min) if node % 3 == 2)
    nodes[further].kill()
    stopped = [name for name, nodes in owners.items() if further in nodes]
    expect(verdict).to_have_text(re.compile(f"^{len(stopped)} spaces? cannot save"))
    listed = page.locator("#unavailable td:first-child").all_text_contents
    comes_to_be(lambda: [name in stopped for name in listed()], [True] * min(10, len(stopped)))
    comes_to_be(lambda: metric(url, "spaces_unavailable"), sum(0 in owners[name] for name in stopped))
    if "SCREENSHOT" in os.environ:
        page.screenshot(path=os.environ["SCREENSHOT"], full_page=True)


def test_metrics_pass_promtool_and_match_the_alerts_and_the_manual(cluster):
    instep("cluster", "repair", "c")
    # A cluster that has never been backed up has no figures for that.
    with subprocess.Popen(["instep", "cluster", "backup", "c", "backup", "--follow"]) as backup:
        try:
            for _ in range(600):
                metrics = urllib.request.urlopen(cluster[0] + "metrics").read().decode()
                if "instep_backup_complete_timestamp_seconds" in metrics:
                    break
                time.sleep(0.1)
        finally:
            backup.kill()
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    samples = set(re.findall(r"^instep_\w+", metrics, re.MULTILINE))
    # These need a second disk, and `second_disks` in checks/bugs reads them.
    samples |= {"instep_payload_disk_free_bytes", "instep_payload_disk_size_bytes"}
    assert set(re.findall(r"(?<!:)instep_\w+", (CHECKOUT / "deploy/alerts.yml").read_text())) <= samples
    manual = (CHECKOUT / "docs/reference/metrics.md").read_text().split("## Nodes")[1].split("\n## ")[0]
    documented = {
        name for row in re.findall(r"^\| (`.*?) \|", manual, re.MULTILINE) for name in re.findall(r"`(\w+)", row)
    }
    assert documented == set(re.findall(r"^# TYPE instep_(\w+)", metrics, re.MULTILINE))
