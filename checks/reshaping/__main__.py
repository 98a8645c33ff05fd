"""Reshapes a cluster of real processes under load, with the operator's commands, and checks every answer."""

import argparse
import shutil
import statistics
import sys
import tempfile
import time
from pathlib import Path

import drills
from cluster import Cluster
from load import Load
from storm import Storm


def upgrade(cluster: Cluster, load: Load, program: Path) -> None:
    tablets = load.writers + load.readers
    for tablet in tablets:
        tablet.stop()
    cluster.kill(cluster.running, cleanly=True)
    cluster.program = program
    cluster.start(cluster.nodes())
    cluster.wait_until_healthy()
    for tablet in tablets:
        tablet.start()


def play(options: argparse.Namespace, cluster: Cluster) -> None:
    cluster.start(cluster.nodes())
    cluster.wait_until_healthy()
    load = Load(cluster, options.spaces)
    load.fill(options.largest_mb * 10**6)
    if options.upgrade_from:
        upgrade(cluster, load, options.instep)
    load.catch_up()
    for drill in drills.AFTER_AN_UPGRADE if options.upgrade_from else drills.ON_A_NEW_CLUSTER:
        if options.only and not any(word in drill.__name__ for word in options.only):
            continue
        print(drill.__name__.replace("_", " "), flush=True)
        with load.running(options.pause) as times:
            time.sleep(2 * options.pause)
            began = time.monotonic()
            drill(cluster)
            cluster.wait_until_healthy()
            took = time.monotonic() - began
        median, (longest, at) = statistics.median(wait for wait, _ in times), max(times)
        saves = f"{len(times)} saves, median {median:.3f} s, longest {longest:.2f} s at second {at - began:.0f}"
        print(f"  healthy after {took:.1f} s; {saves}", flush=True)
    load.check_all()
    print(f"a new tablet has all {sum(map(len, load.saved.values()))} saved objects, and no other")


def play_a_storm(options: argparse.Namespace, cluster: Cluster) -> None:
    # An earlier release has only made the map.
    cluster.program = options.instep
    # Slow copies leave time for faults.
    cluster.node_flags = ["--copy-rate=1", "--pledge-after=5"]
    cluster.start(cluster.nodes())
    cluster.wait_until_healthy()
    Storm(cluster, options.spaces, options.storm).play(options.seconds, options.pause, options.only)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--instep", type=Path, default=Path("target/release/instep"))
    parser.add_argument("--upgrade-from", type=Path, help="an earlier release, which makes and fills the cluster")
    parser.add_argument("--nodes", type=int, default=30)
    parser.add_argument("--spaces", type=int, default=96)
    parser.add_argument("--largest-mb", type=int, default=50, help="the n-th space gets an n-th of this")
    parser.add_argument("--pause", type=float, default=0.25, help="seconds between the saves in each space")
    parser.add_argument("--storm", type=int, metavar="SEED", help="play random changes with faults, and not the drills")
    parser.add_argument("--seconds", type=float, default=180, help="how long a storm goes on beginning changes")
    parser.add_argument("only", nargs="*", help="play only the drills or faults with one of these words in their names")
    options = parser.parse_args()
    work = Path(tempfile.mkdtemp(prefix="reshaping-"))
    cluster = Cluster(options.upgrade_from or options.instep, work / "site", options.nodes)
    try:
        (play if options.storm is None else play_a_storm)(options, cluster)
    except BaseException:
        print(f"the folders and logs are kept in {work}", file=sys.stderr)
        raise
    finally:
        cluster.close()
    shutil.rmtree(work)


main()
