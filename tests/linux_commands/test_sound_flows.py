"""What works on Linux works as a command or a step."""

import pytest

from harness.images import image_of
from harness.listed import SUBJECT, by_name, write_list
from harness.open_bugs import BrokenPromise, promise
from harness.processes import wait_until


def run_perl(tine, folder, script):
    (folder / "script.pl").write_text(script)
    tests = write_list(folder, {"t": {"command": "ulimit -n 65536; perl script.pl"}}, image=str(image_of("perl")))
    return by_name(tine, tine.run("--tests", tests).result["run"])["t"]


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="B3635: the kernel has no System V memory")
def test_shared_memory_of_system_v(tine, tmp_path):
    test = run_perl(tine, tmp_path, "$id = shmget(0, 4096, 0600) // die; shmwrite($id, 'a', 0, 1) or die; shmctl($id, 0, 0)")
    promise(test["verdict"] == "passed" or "shmget" not in test["reason"], test)
    assert test["verdict"] == "passed", test


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="H3634: nothing bounds a command's terminals")
def test_a_command_that_opens_terminals_is_refused_one_in_the_end(tine, tmp_path):
    """Linux allows 4,096. Each further one takes longer."""
    test = run_perl(tine, tmp_path, "while (open(my $file, '+<', '/dev/ptmx')) { die 'unbounded' if push(@all, $file) > 4096 }")
    promise(test["verdict"] == "passed" or "unbounded" not in test["reason"], test)
    assert test["verdict"] == "passed", test


@pytest.mark.cluster
@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="H3632: a step takes no checkpoint")
def test_a_long_step_takes_checkpoints(start_cluster, compile_program, tmp_path):
    cluster, busy = start_cluster(3, "--slots", 1, "--memory", "256M"), "while :; do :; done"
    tests = write_list(tmp_path, {"command": {"command": busy}, "step": {"before": busy}}, image=str(image_of()))
    run = cluster.submit("--tests", tests, compile_program(SUBJECT))

    def saved(task):
        return list(cluster.dir.glob(f"nodes/*/data/checkpoints/{run}.{task}"))

    wait_until(lambda: {test["verdict"] for test in by_name(cluster, run).values()} == {"running"}, "both run")
    first = wait_until(lambda: saved("0.0"), "the command has a checkpoint")[0].stat().st_mtime
    wait_until(lambda: any(file.stat().st_mtime > first + 2 for file in saved("0.0")), "it has a later one")
    promise(saved("0.1"), "the step has none")
