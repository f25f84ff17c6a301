"""Verilator 5.054 writes `ready && $test$plusargs("x")` with `&`. A question whose answer cannot matter is not asked."""

import itertools

import pytest

# Each is C++ and Python alike, with T for the answer.
EXPRESSIONS = ["a & T", "a | T", "a & (b & T)", "(a | b) & (1 & ~T)", "a ^ T", "1 & (a | (b & T))", "(a & b) | T"]
SOURCE = """
#include <cstdio>
#include <string>
unsigned VL_TESTPLUSARGS_I(const std::string& name);
unsigned answer, asked;
int main() {
  for (unsigned all = 0; all < 8; ++all) {
    const unsigned a = all >> 2, b = all >> 1 & 1;
    answer = all & 1;
    BODY
  }
}
unsigned VL_TESTPLUSARGS_I(const std::string&) { ++asked; return answer; }
"""


@pytest.mark.parametrize("level", ["-O0", "-O2"])
def test_a_plusarg_is_asked_for_just_when_its_answer_matters(tine, compile_program, level):
    question = '(0U != VL_TESTPLUSARGS_I("x"))'
    body = "".join(f'{{ asked = 0; unsigned value = {each.replace("T", question)}; std::printf("%u%u\\n", value, asked); }}\n'
                   for each in EXPRESSIONS)

    def value(expression, a, b, answer):
        return eval(expression, {"a": a, "b": b, "T": answer})

    expected = [f"{value(each, a, b, answer)}{int(value(each, a, b, 0) != value(each, a, b, 1))}"
                for a, b, answer in itertools.product((0, 1), repeat=3) for each in EXPRESSIONS]
    assert tine.run(compile_program(SOURCE.replace("BODY", body), level, "-w")).stdout.split() == expected
