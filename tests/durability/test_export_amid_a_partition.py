"""No command hangs, even if no node can reach another."""

import pytest

from harness.half_working import HalfWorkingCluster, can_cut


@pytest.mark.skipif(not can_cut(), reason="needs root, and nftables")
def test_an_export_of_many_inputs_ends_while_every_node_is_alone(tmp_path, compile_program):
    for index in range(700):
        (tmp_path / f"in{index}").write_text(str(index))
    inputs = [f"--input=in{index}={tmp_path}/in{index}" for index in range(700)]
    with HalfWorkingCluster(tmp_path / "c", own_network=True) as cluster:
        cluster.up(5, "--slots", 1, "--memory", "256M")
        run = cluster.run(*inputs, compile_program("int main() {}")).result["run"]
        for index in range(5):
            cluster.isolate(f"n{index}")
        try:
            assert cluster("export", run, tmp_path / "exported", timeout_s=60).code in (0, 4)
        finally:
            cluster.mend_network()
