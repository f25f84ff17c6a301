"""`diff` exits with 2 over a difference that the seeds alone may have made, and says how to compare like with like."""

import re

import pytest

from harness.listed import write_list
from harness.verilated import verilate_text

RTL = """module tb;
  int value = 0, fixed = 0;
  initial begin
    #5 if ($test$plusargs("draws")) value = $urandom;
    #5 fixed = $test$plusargs("fixed");
    #5 $display(value, fixed);
    $finish;
  end
endmodule
"""
TESTS = {
    "random": {"args": ["+draws", "+verilator+seed+{seed}"], "seeds": 1},
    "pinned": {"args": ["+draws", "+verilator+seed+{seed}"], "seeds": [7]},
    "directed": [],
}


def test_only_a_seed_that_reached_the_test_counts(tine, tmp_path):
    def night(seed, *arguments):
        job = "--tests", write_list(tmp_path, TESTS), verilate_text({"tb.sv": RTL}, "--public-flat-rw")
        return tine.run("--seed", seed, *job, "--", *arguments).result["run"]

    last, this = night(11), night(22, "+fixed")
    outcome = tine("diff", last, this, "--task", "random-1")
    assert outcome.code == 2 and "part at time 5" in outcome.stdout, outcome
    assert [tine("diff", last, this, "--task", name).code for name in ("pinned-7", "directed")] == [1, 1]
    assert tine("diff", last, this).code == 2
    alike = tine("diff", last, night(re.search(r"--seed (\d+)", outcome.stderr)[1], "+fixed"), "--task", "random-1")
    assert alike.code == 1 and "part at time 10" in alike.stdout, alike


@pytest.mark.parametrize(("roots", "childs", "code"), [("0", "0", 1), ("tine::io::random()", "0", 2), ("0", "tine::io::random()", 2)])
def test_entropy_is_a_seed_that_reached_the_job(roots, childs, code, tine, compile_program):
    program = compile_program(f"""#include <tine/tine.h>
        unsigned long value;
        int main(int count, char**) {{ value = {roots}; tine::fork([=] {{ value += count + {childs}; }}).join(); }}""")
    first, other_seed, same_seed = (
        tine.run("--seed", seed, program, "--", *arguments).result["run"] for seed, *arguments in [(1,), (2, "a"), (1, "a")]
    )
    assert [tine("diff", first, other).code for other in (other_seed, same_seed)] == [code, 1]
