"""With no TINE_HOME, hosts that share the user's home folder each keep their own runs, and say who has the others."""

import json
import random

import pytest

from harness.command import Tine
from harness.examples import EXAMPLES
from harness.file_server import serve
from harness.listed import SUBJECT, write_list
from harness.open_bugs import BrokenPromise, promise
from harness.tools import write_script

HOSTS = ["login1", "login2", "farm7"]


@pytest.fixture
def hosts(tmp_path):
    """By name, the `tine` of each."""
    with serve(home := tmp_path / "a user's home?") as served:
        found = {}
        for name in HOSTS:
            script = f"""exec unshare --uts sh -c 'hostname {name} && exec "$@"' - "{served}" "$@" """
            found[name] = Tine(tmp_path / name, write_script(tmp_path / f"tine-on-{name}", script))
            found[name].env = {k: v for k, v in found[name].env.items() if k not in ("TINE_HOME", "XDG_DATA_HOME")} | {"HOME": str(home)}
        yield found


def usual_folder(tine):
    return f"{tine.env['HOME']}/.local/share/tine"


def run_on(tine, **options):
    outcome = tine.run(EXAMPLES / "hello", **options)
    assert outcome.code == 0, outcome
    return outcome.result["run"]


@pytest.mark.parametrize("seed", range(3))
def test_each_run_is_on_the_host_that_made_it_and_the_others_say_so(hosts, seed):
    draw, owners = random.Random(seed), {}
    if seed:  # As releases before 0.7.0 left it.
        first = draw.choice(HOSTS)
        owners[run_on(hosts[first], env={"TINE_HOME": usual_folder(hosts[first])})] = first
    for name in draw.choices(HOSTS, k=6):
        owners[run_on(hosts[name])] = name
        asker, run = draw.choice(HOSTS), draw.choice(list(owners))
        logs = hosts[asker]("logs", draw.choice([run, run[:9]]))
        if owners[run] == asker:
            assert logs.code == 0 and logs.stdout, logs
        else:
            assert logs.code == 2 and f"run {run} is kept by" in logs.stderr and owners[run] in logs.stderr, logs
    for name, tine in hosts.items():
        assert [run["run"] for run in json.loads(tine.check("ls", "--json"))] == [run for run in owners if owners[run] == name]
        assert "this host's runs" in tine("ls").stderr
        assert "there is no run" in tine("logs", "f" * 15).stderr


def test_hosts_that_start_together_are_all_served(hosts):
    started = [tine.start_run(EXAMPLES / "hello") for tine in hosts.values() for _ in range(2)]
    assert [running.wait().code for running in started] == [0] * len(started)


def test_the_advice_brings_another_hosts_run_here(hosts, tmp_path):
    run = run_on(hosts["farm7"])
    folder = hosts["login1"]("logs", run).stderr.split(", in ")[1].split("; ")[0]
    (tmp_path / folder / "host-claim").unlink()
    hosts["login1"].check("replay", run, env={"TINE_HOME": folder})


def test_on_a_local_disk_the_home_is_the_usual_folder_itself(tine, tmp_path):
    run_on(tine, env={"TINE_HOME": "", "XDG_DATA_HOME": str(tmp_path)})
    assert (tmp_path / "tine/vault").is_dir() and not (tmp_path / "tine/hosts").exists()


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="B921: each host knows only its own runs")
def test_a_jobs_history_has_the_nights_of_every_host(hosts, compile_program, tmp_path):
    tests = write_list(tmp_path, {"t": []})
    runs = [hosts[name].run("--name", "job", "--tests", tests, compile_program(SUBJECT)).result["run"] for name in HOSTS[:2]]
    history = hosts[HOSTS[1]].check("history", "job", "--json")
    assert runs[1] in history
    promise(runs[0] in history, history)
