"""The morning report shows the best diagnosis: a cause before none."""

import pytest

from harness.listed import write_list
from harness.saved_builds import BAD, GOOD, build_of
from harness.users import add_user

pytestmark = pytest.mark.cluster
SMALL = "--slots", 1, "--memory", "256M"


@pytest.mark.parametrize("bob_asks", [True, False])
def test_the_administrator_is_shown_the_owners_cause(start_cluster, bob_asks):
    cluster = start_cluster(1, *SMALL)
    good = add_user(cluster, "alice").run("--name", "job", build_of(GOOD), "--", "+seed=13").result["run"]
    alice = add_user(cluster, "alice", "cpu")
    bad = alice.run("--name", "job", build_of(BAD), "--", "+seed=13").result["run"]
    alice.check("why", bad)
    if bob_asks:
        assert add_user(cluster, "bob", "cpu")("why", bad).code == 1
    assert f"passes with the program of run {good}" in cluster.check("ls")


@pytest.mark.parametrize("had_asked", [True, False])
def test_a_cause_that_is_found_after_an_import_is_shown(start_cluster, tine, tmp_path, had_asked):
    cluster = start_cluster(1, *SMALL)
    alice, listed = add_user(cluster, "alice"), write_list(tmp_path, {"boot": ["+seed=13"]})
    good, bad = (alice.run("--tests", listed, "--name", "job", build_of(each)).result["run"] for each in (GOOD, BAD))
    alice.check("export", good, tmp_path / good)
    alice.check("rm", good)
    if had_asked:
        assert alice("why", bad, "--task", "boot").code == 1
    alice.check("export", bad, tmp_path / bad)
    for run in good, bad:
        tine.check("import", tmp_path / run)
    tine.check("why", bad, "--task", "boot")
    assert f"passes with the program of run {good}" in tine.check("ls")
