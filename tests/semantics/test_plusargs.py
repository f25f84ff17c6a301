"""A test's own plusarg wins over the command line's, and that over the top's, however the bench looks for it."""

import random

import pytest

from harness.listed import by_name, write_list
from harness.verilated import verilate_text

ECHO = r"""
#include <cstdio>
int main(int argc, char** argv) {
  for (int i = 1; i < argc; ++i) std::puts(argv[i]);
}
"""
BENCH = """
module tb;
  int depth = 1, seed = 0;
  initial begin
    void'($value$plusargs("depth=%d", depth));
    void'($value$plusargs("verilator+seed+%d", seed));
    $display("%0d %0d %0d", depth, seed, $urandom);
    $finish;
  end
endmodule
"""
SINGLE = ["+cycles=", "+cycles_max=", "+UVM_TESTNAME=", "+mode:", "+verilator+error+limit+", "+depth", "+define+A="]
ADDING = ["+uvm_set_config_int=*,n,", "+UVM_SET_CONFIG_STRING=*,s,"]
OTHERS = ["rom.hex", "--cycles=", "-", "+verbose"]


def matches(arguments, prefix):
    return [argument for argument in arguments if argument.startswith(prefix)]


@pytest.mark.parametrize("seed", range(6))
def test_the_first_match_and_the_last_are_those_of_the_winner_alone(tine, compile_program, tmp_path, seed):
    draw = random.Random(seed)

    def some(most):
        words = draw.choices(SINGLE + ADDING + OTHERS, k=draw.randrange(most))
        return [word if word == "+verbose" else word + str(draw.randrange(4)) for word in words]

    flags, top = some(7), some(12)
    tests = {f"t{number}": some(8) for number in range(40)}
    ran = tine.run("--tests", write_list(tmp_path, tests, args=top), compile_program(ECHO), "--", *flags)
    assert ran.code == 0
    for name, own in tests.items():
        got, written = ran.files[f"{name}/stdout.log"].decode().splitlines(), flags + top + own
        rest = iter(got)
        assert all(argument in rest for argument in written) and set(got) == set(written)
        for prefix in ADDING + OTHERS:
            assert matches(got, prefix) == matches(written, prefix)
        for prefix in SINGLE:
            found = matches(got, prefix)
            layers = [layer for layer in (matches(each, prefix) for each in (own, flags, top)) if layer] or [[]]
            assert found[:1] + found[-1:] == layers[0][:1] + layers[0][-1:]
            assert len(layers) > 1 or found == layers[0]


def test_a_number_with_a_sign_is_no_plusarg(tine, compile_program, tmp_path):
    top = ["--offset", "+10", "--gain", "+1.5", "--base", "+0x10", "--drift", "+2e+3"]
    own = ["--skew", "+12", "--loss", "+1.25", "--end", "+0x20", "--jitter", "+2e+4"]
    ran = tine.run("--tests", write_list(tmp_path, {"t": [*own, "+8b10b=1"]}, args=[*top, "+8b10b=0"]), compile_program(ECHO))
    assert ran.files["t/stdout.log"].decode().split() == [*top, "+8b10b=1", "+8b10b=0", *own, "+8b10b=1"]


def test_verilator_gives_a_test_what_it_would_have_without_the_tops(tine, tmp_path):
    bench = verilate_text({"tb.sv": BENCH})
    tests = {"own": ["+depth=500", "+verilator+seed+77"], "plain": []}
    alone = tine.run("--tests", write_list(tmp_path, tests), bench)
    ran = tine.run("--tests", write_list(tmp_path, tests, args=["+verilator+seed+{seed}", "+depth=8"]), bench)
    assert ran.files["own/stdout.log"] == alone.files["own/stdout.log"] and b"500 77 " in alone.files["own/stdout.log"]
    assert ran.files["plain/stdout.log"].decode().startswith(f"8 {by_name(tine, ran.result['run'])['plain']['seed']} ")
