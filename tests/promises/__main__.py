"""Records what clients see while faults fall on a cluster, and checks the record against each promise."""

import argparse
import concurrent.futures
import contextlib
import os
import signal
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

from promises import check, jobs, network, programs, record
from promises.census import Census
from promises.clients import LOOKERS, Clients, has_command
from promises.history import PUTTING_BACK_S, History
from promises.hosts import Hosts
from promises.mix import FAULTS
from promises.nemesis import LASTING_S, Nemesis
from promises.outside import OutsideFaults
from promises.summary import summary


def faults_named(text):
    """Names of faults, or of their families."""
    wanted = text.split(",")
    if unknown := set(wanted) - {name for fault in FAULTS for name in (fault.name, fault.family)}:
        raise argparse.ArgumentTypeError(f"there is no fault called {', '.join(unknown)}")
    usual = {fault.family for fault in FAULTS if fault.is_default}
    return [f for f in FAULTS if f.name in wanted or (f.family in wanted and (f.is_default or f.family not in usual))]


def parse_arguments():
    parser = argparse.ArgumentParser(prog="promises", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, default=300)
    parser.add_argument("--jobs", type=int, default=1000, help="at least; clients go on until the last fault is over")
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--slots", type=int, default=1, help="for each node")
    parser.add_argument("--memory", default="512M", help="for each node")
    parser.add_argument("--clients", type=int, default=10)
    names = [*dict.fromkeys(fault.family for fault in FAULTS), *(fault.name for fault in FAULTS)]
    parser.add_argument("--only", type=faults_named, default=[f for f in FAULTS if f.is_default], help=", ".join(names))
    parser.add_argument("--lasting", type=float, default=LASTING_S, metavar="SECONDS", help="of a lasting fault")
    parser.add_argument("--programs", type=Path, help="a folder of the checker's programs; missing ones are built")
    parser.add_argument("--prepare", action="store_true", help="only build those programs")
    parser.add_argument("--kinds", nargs="+", choices=sorted({*jobs.KINDS, *jobs.LONG_KINDS, *jobs.LARGE_KINDS}), default=jobs.KINDS, help="of job")
    parser.add_argument("--folder", type=Path, help="a new one, for the record and the nodes' logs")
    parser.add_argument("--cluster", type=Path, help="use this new one, and read its faults from stdin; see outside.py")
    parser.add_argument("--check", type=Path, metavar="RECORD", help="only check a record that was made earlier")
    return parser.parse_args()


def make_record(options, path, isolated):
    faults = [fault for fault in options.only if isolated or not fault.needs_namespaces]
    faults = [fault for fault in faults if not fault.needs_command or has_command(fault.needs_command)]
    if not isolated:
        print("no partitions or full disks: they need user namespaces, iproute2 and nftables", file=sys.stderr)
    net = network.Router() if isolated else network.Loopback()
    hosts = Hosts(path.parent / "cluster", net, options.nodes, options.slots, options.memory)
    for host in hosts[::3] if isolated else []:
        host.mount_small_disk()

    recorder = record.Recorder(path)
    recorder.add("left out", faults=[fault.name for fault in options.only if fault not in faults])
    census = Census(hosts, recorder)
    clients = Clients(path.parent / "clients", hosts.folder, recorder, options.seed, options.kinds, census)
    nemesis = Nemesis(hosts, clients, census, net, recorder, options.lasting)
    with hosts:
        nemesis.wait_until_ready(hosts, "its first start")
        with in_background([census.keep_counting]):
            with in_background([census.keep_asking]):
                work(options, clients, lambda: nemesis.inflict(faults, options.faults, options.seed))
            # Before the audit, whose reads might show a node its damage.
            nemesis.await_agreement()
        audit(options, clients)
        nemesis.restart_the_dead()
    return hosts


def make_record_of_real_hosts(options, path):
    recorder = record.Recorder(path)
    clients = Clients(path.parent / "clients", options.cluster.resolve(), recorder, options.seed, options.kinds)
    faults = OutsideFaults(options.cluster, recorder)
    faults.wait_until_ready()
    work(options, clients, lambda: faults.follow(sys.stdin))
    audit(options, clients)


@contextlib.contextmanager
def in_background(loops):
    """Runs each on a thread, with an Event that is set when the block ends. One that fails ends the check at once."""

    def run(loop):
        try:
            loop(stop)
        except Exception:
            traceback.print_exc()
            os.kill(os.getpid(), signal.SIGINT)

    stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(loops)) as pool:
        pool.map(run, loops)
        try:
            yield
        finally:
            stop.set()


def work(options, clients, let_faults_fall):
    others = [clients.keep_listing, *LOOKERS * [clients.keep_looking]]
    with in_background([clients.stir_live_file, *options.clients * [clients.use], *others]):
        let_faults_fall()
        while len(clients.jobs) < options.jobs:
            time.sleep(0.1)


def audit(options, clients):
    print(f"auditing {len(clients.jobs)} jobs", file=sys.stderr)
    clients.await_listing(PUTTING_BACK_S)
    clients.restore_half_of_the_bin()
    clients.list_runs()
    with concurrent.futures.ThreadPoolExecutor(options.clients + 1) as pool:
        list(pool.map(clients.audit, clients.staged_jobs + clients.jobs))


def report(path):
    """Returns whether every promise held."""
    history = History(record.load(path))
    breaches = check.breaches(history)
    print(*summary(history), sep="\n")
    for promise in check.PROMISES:
        lines = breaches.get(promise.__name__, [])
        print(f"{f'BROKEN {len(lines)} times' if lines else 'held'}: {promise.__name__.replace('_', ' ')}")
        for line in lines[:10]:
            print(f"    {line}")
    print(f"the record is {path}")
    return not breaches


def main():
    options = parse_arguments()
    if options.check:
        return report(options.check)
    if options.programs:
        os.environ[programs.FOLDER_VARIABLE] = str(options.programs.resolve())
    programs.build_all()
    if options.prepare:
        return True
    isolated = not options.cluster and network.isolate()
    folder = (options.folder or Path(tempfile.mkdtemp(prefix="tine-promises-"))).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    if options.cluster:
        make_record_of_real_hosts(options, folder / "record.jsonl")
        return report(folder / "record.jsonl")
    hosts = make_record(options, folder / "record.jsonl", isolated)
    held = report(folder / "record.jsonl")
    for host in hosts if held else []:
        host.discard_disks()
    return held


sys.exit(0 if main() else 1)
