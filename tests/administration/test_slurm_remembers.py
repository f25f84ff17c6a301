"""What a later allocation knows of its folder."""

import pytest

from harness import slurm as harness
from harness.examples import EXAMPLES

pytestmark = pytest.mark.skipif(not harness.can_run(), reason="it needs scripts/test-packages.txt, and namespaces")


@pytest.fixture
def allocate(tine, tmp_path):
    with harness.Slurm(tmp_path, tine.env) as slurm:
        yield lambda script: slurm("salloc", "--nodelist", "h[1-3]", "tine-slurm", "--data-dir", "scratch", "night", "sh", "-ec", script)


def test_runs_are_not_denied_while_scratch_is_away(allocate, tmp_path):
    assert "acknowledged on" in allocate(f"tine run {EXAMPLES}/hello").stderr
    (tmp_path / "scratch").rename(tmp_path / "unmounted")
    listed = allocate("tine ls")
    assert listed.returncode == 4 and "lacks the data of n0 n1 n2" in listed.stderr, listed
    (tmp_path / "unmounted").rename(tmp_path / "scratch")
    assert "hello" in allocate("tine ls").stdout


def test_tools_and_quotas_last(allocate):
    first = allocate("tine cluster tools --set z3,cat; tine cluster quota --user alice --bytes 1M")
    assert first.returncode == 0, first
    later = allocate("tine cluster tools; cat $TINE_CLUSTER/cluster.toml").stdout
    assert "cat" in later and "1048576" in later, later
