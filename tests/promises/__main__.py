"""Records what clients see while faults fall on a cluster, and checks the record against each promise."""

import argparse
import concurrent.futures
import sys
import tempfile
import threading
import time
from pathlib import Path

from promises import check, jobs, network, record
from promises.clients import Clients
from promises.faults import FAULTS
from promises.hosts import Hosts
from promises.nemesis import Nemesis
from promises.outside import OutsideFaults


def parse_arguments():
    parser = argparse.ArgumentParser(prog="promises", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, default=300)
    parser.add_argument("--jobs", type=int, default=1000, help="at least; clients go on until the last fault is over")
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--slots", type=int, default=1, help="for each node")
    parser.add_argument("--clients", type=int, default=10)
    parser.add_argument("--only", type=lambda text: text.split(","), help=", ".join(fault.name for fault in FAULTS))
    parser.add_argument("--kinds", nargs="+", choices=sorted(set(jobs.KINDS)), default=jobs.KINDS, help="of job")
    parser.add_argument("--folder", type=Path, help="a new one, for the record and the nodes' logs")
    parser.add_argument("--cluster", type=Path, help="use this new one, and read its faults from stdin; see outside.py")
    parser.add_argument("--check", type=Path, metavar="RECORD", help="only check a record that was made earlier")
    return parser.parse_args()


def make_record(options, path, isolated):
    wanted = options.only or [fault.name for fault in FAULTS if fault.is_default]
    faults = [fault for fault in FAULTS if (isolated or not fault.needs_namespaces) and fault.name in wanted]
    if not isolated:
        print("no partitions or full disks: they need user namespaces, iproute2 and nftables", file=sys.stderr)
    net = network.Router() if isolated else network.Loopback()
    hosts = Hosts(path.parent / "cluster", net, options.nodes, options.slots)
    for host in hosts[::3] if isolated else []:
        host.mount_small_disk()

    recorder = record.Recorder(path)
    clients = Clients(path.parent / "clients", hosts.folder, recorder, options.seed, options.kinds)
    nemesis = Nemesis(hosts, clients, net, recorder)
    with hosts:
        nemesis.wait_until_ready(hosts, "its first start")
        work_and_audit(options, clients, lambda: nemesis.inflict(faults, options.faults, options.seed))
        nemesis.restart_the_dead()
    return hosts


def make_record_of_real_hosts(options, path):
    recorder = record.Recorder(path)
    clients = Clients(path.parent / "clients", options.cluster.resolve(), recorder, options.seed, options.kinds)
    faults = OutsideFaults(options.cluster, recorder)
    faults.wait_until_ready()
    work_and_audit(options, clients, lambda: faults.follow(sys.stdin))


def work_and_audit(options, clients, let_faults_fall):
    jobs.workload()
    stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(options.clients + 1) as pool:
        users = [pool.submit(clients.use, stop) for _ in range(options.clients)]
        users.append(pool.submit(clients.stir_live_file, stop))
        try:
            let_faults_fall()
            while len(clients.jobs) < options.jobs and not any(user.done() for user in users):
                time.sleep(0.1)
        finally:
            stop.set()
        for user in users:
            user.result()
        print(f"auditing {len(clients.jobs)} jobs", file=sys.stderr)
        clients.list_runs()
        list(pool.map(clients.audit, clients.staged_jobs + clients.jobs))


def report(path):
    """Returns whether every promise held."""
    history = check.History(record.load(path))
    breaches = check.breaches(history)
    print(*check.summary(history), sep="\n")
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
