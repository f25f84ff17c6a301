"""Any node may lead a job's next run, so each must find out how long its tasks took (NSH1)."""

from pathlib import Path

from harness.listed import SUBJECT, write_list
from harness.processes import wait_until


def test_a_lead_that_was_never_sent_a_jobs_history_goes_on_from_it(start_cluster, compile_program, tmp_path):
    def sizes():
        return {node: sum(file.stat().st_size for file in folder.glob("history/*")) for node, folder in folders.items()}

    cluster, program = start_cluster(6, "--slots", 1), compile_program(SUBJECT)
    folders = {node["id"]: Path(node["data_dir"]) for node in cluster.nodes()}
    largest, strangers = 0, 0
    # Each night has one new test, so the history grows only if its lead has found the last night's.
    for night in range(40):
        before = sizes()
        outcome = cluster.run("--name", "nightly", "--tests", write_list(tmp_path, {f"t{night}": ["spin=300000000"]}), program)
        assert outcome.code == 0, outcome
        lead = cluster.lead_of(outcome.result["run"])
        wait_until(lambda: sum(size > largest for size in sizes().values()) >= 4, "its lead and three others have it")
        strangers += before[lead] < largest
        largest = max(sizes().values())
        assert sum(size == largest for size in sizes().values()) == 4
        if strangers:
            return
    raise AssertionError("no lead lacked the history")
