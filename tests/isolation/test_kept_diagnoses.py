"""A kept diagnosis tells a reader only of runs that they may read, is not spoilt by a colleague, and lasts as its run does."""

import json
import random
import shutil

import pytest

from harness.forgetting import data_of
from harness.listed import write_list
from harness.saved_builds import BAD, GOOD, build_of, runs_of
from harness.users import add_user, get_page

pytestmark = pytest.mark.cluster
SMALL = "--slots", 1, "--memory", "256M"
GROUPS = {"bob": ["cpu"], "carol": ["io"], "dave": ["cpu", "io"]}


def night(user, folder, build, name="job"):
    return user.run("--tests", write_list(folder, {"boot": ["+seed=13"]}), "--name", name, build_of(build)).result["run"]


def causes(user, run):
    return [(each["cause"], each["last_good"], each["by"]) for one in runs_of(user) if one["run"] == run for each in one["why"]]


def test_each_reader_is_shown_what_a_model_of_their_rights_allows(start_cluster, tmp_path):
    cluster, dice = start_cluster(3, *SMALL), random.Random(1)
    users = {name: add_user(cluster, name, *groups) for name, groups in GROUPS.items()}
    address = cluster.nodes()[0]["address"]
    drawn = [(dice.choice([["cpu"], ["io"]]), dice.choice([["io"], ["cpu", "io"]])) for _ in range(3)]
    for number, shares in enumerate([([], ["cpu"]), *drawn]):
        good, bad = (night(add_user(cluster, "alice", *groups), tmp_path, build, f"job{number}")
                     for groups, build in zip(shares, (GOOD, BAD)))
        alice = add_user(cluster, "alice")
        alice.check("why", bad, "--task", "boot")
        reads = {name: [bool(set(groups) & set(share)) for share in shares] for name, groups in GROUPS.items()}
        for name, user in users.items():
            assert causes(user, bad) == [("program", good, "alice")] * all(reads[name]), (name, shares)
            if reads[name] == [False, True]:
                user.check("export", bad, tmp_path / "export")
                shown = [user.check("ls"), get_page(user, address, "/api/night/24h")[1], get_page(user, address, f"/api/run/{bad}")[1],
                         user("wait", bad).stderr, (tmp_path / "export").read_text(errors="replace")]
                assert not any(good in text for text in shown), name
                assert user("why", bad, "--task", "boot").code == 1
                assert causes(user, bad) == [("unknown", None, name)]
        assert causes(alice, bad) == [("program", good, "alice")]


def test_a_cause_outlasts_etcd_a_backup_and_its_good_run(start_cluster, tine, tmp_path):
    cluster = start_cluster(3, *SMALL)
    alice = add_user(cluster, "alice")
    good, bad = night(alice, tmp_path, GOOD), night(alice, tmp_path, BAD)
    cluster.check("export", "--all", tmp_path / "backup")
    alice.check("why", bad, "--task", "boot")
    cluster.down()
    for node in range(3):
        shutil.rmtree(data_of(cluster, f"n{node}") / "etcd")
    cluster("cluster", "up")
    cluster.check("cluster", "recover")
    found = [("program", good, "alice")]
    assert [run["run"] for run in runs_of(alice)] == [good, bad] and causes(alice, bad) == found
    cluster.check("export", "--all", tmp_path / "backup")
    alice.check("rm", good)
    assert json.loads(alice("why", bad, "--task", "boot", "--json").stdout)["cause"] == "unknown" and causes(alice, bad) == found

    other = start_cluster(1, *SMALL)
    for keeper in tine, other:
        keeper.check("import", tmp_path / "backup")
    assert causes(tine, bad) == causes(add_user(other, "alice"), bad) == found
