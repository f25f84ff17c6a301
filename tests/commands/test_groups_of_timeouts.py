"""Timeouts are grouped by job, and say how far in simulated time they had come."""

import json
import re

from harness.browser import Browser, start_dashboard
from harness.listed import SUBJECT, by_name, write_list
from harness.verilated import driven_bench


def test_each_jobs_timeouts_are_a_group_with_their_times(tine, compile_program, tmp_path):
    kinds = {kind: [f"+time={kind}"] for kind in ("increment", "setter", "callback")} | {"clock": {"clock": "tb.clk"}}
    run = tine.run("--tests", write_list(tmp_path, kinds, timeout=0.1), "--name", "core", "--night", "n", driven_bench()).result["run"]
    spinning = write_list(tmp_path, {"spins": ["hang"]}, timeout=0.2)
    plain = tine.run("--tests", spinning, "--name", "dma", "--night", "n", compile_program(SUBJECT))
    assert "simulated" not in json.dumps(by_name(tine, plain.result["run"]))
    times = {name: test["simulated_time"] for name, test in by_name(tine, run).items()}
    for name, time in times.items():
        # The clock rises at each odd time, and the test may have been stopped within an evaluation.
        count = int(tine.check("peek", run, "--task", name, "--end", "tb.count"), 0)
        assert (time if name == "clock" else (time + 1) // 2) - count in (0, 1), (name, time, count)
    tine.check("replay", run)

    report = tine.check("ls", "--night", "n", "--failed")
    assert re.findall(r"(?m)^(\d) timeout: timeout: ([\d.]+) s", report) == [("4", "0.1"), ("1", "0.2")]
    assert {name: int(time) for name, time in re.findall(r"--task (\w+) .*at time (\d+)", report)} == times
    with Browser(tmp_path / "browser") as browser:
        browser.open(start_dashboard(tine)[1])
        browser.await_text("#failed-tests summary", "1 timeout")
        assert "core" in browser.await_text("#failed-tests summary", "4 timeout")
        browser.await_text("#failed-tests tr", f"setter at time {times['setter']:,}")
