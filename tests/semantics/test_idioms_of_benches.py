"""Usual ways to take arguments, keep time and sum up neither fail a sound bench nor give it the boot's seed (W102, W103, H105)."""

import pytest

from harness.listed import SUBJECT, by_name, write_list
from harness.verilated import verilate_text

# As with SystemC, sc_main gets a deep copy of argv.
COPIES_ARGV = """
#include <tine/tine.h>
#include <cstdio>
#include <cstring>
#include <random>
extern "C" int sc_main(int argc, char** argv) {
  %s
  tine_branch();
  std::mt19937 engine(std::atoi(argv[1] + 16));
  std::printf("%%s drew %%lu", argv[1], engine());
  return 0;
}
extern "C" int sc_elab_and_sim(int argc, char** argv) {
  std::vector<char*> copy(argc + 1);
  for (int i = 0; i < argc; ++i) copy[i] = strdup(argv[i]);
  return sc_main(argc, copy.data());
}
int main(int argc, char** argv) { return sc_elab_and_sim(argc, argv); }
"""
MAKES_STRING = """
#include <tine/tine.h>
#include <cstdio>
#include <string>
int main(int, char** argv) {
  if (std::string(argv[1]) == "--trace") return 2;
  const std::string word = argv[1];
  if (%s) return 2;
  tine_branch();
  std::printf("%%s ", argv[1]);
}
"""
DESIGN = "module tb(input clk); int cycle; always @(posedge clk) begin cycle <= cycle + 1; if (cycle == 60) $finish; end endmodule\n"
EVALUATES_EARLY = """
#include <mutex>
#include "Vtb.h"
struct Harness {
  Vtb* model = new Vtb;
  uint64_t time = 0;
  Harness() { model->eval(); }
  static Harness& Get() { static Harness one; return one; }
};
Harness* h;
uint64_t* now;
uint64_t Elsewhere();
std::mutex mutex;
double sc_time_stamp() { %s }
int main() {
  for (h = &Harness::Get(), now = &h->time; !Verilated::gotFinish(); ++h->time) h->model->clk ^= 1, h->model->eval();
}
"""
ELSEWHERE = "#include <cstdint>\nextern uint64_t* now;\nuint64_t Elsewhere() { return *now; }\n"

BOOTS = {
    "copy-untouched": (COPIES_ARGV % "", True),
    "copy-counted": (COPIES_ARGV % "if (argc < 2) return 2;", True),
    "copy-scanned": (COPIES_ARGV % 'if (!strcmp(argv[1], "-h")) return 2;', False),
    "string-compared": (MAKES_STRING % 'word == "-h" || !("-v" != word)', True),
    "string-compared-with-seed": (MAKES_STRING % 'word == "+verilator+seed+7"', False),
    "string-read": (MAKES_STRING % "word.size() == 3", False),
}


@pytest.mark.parametrize("boot", BOOTS)
def test_argv_has_its_tests_seed_or_the_test_is_refused(boot, tine, tmp_path, compile_program):
    source, is_shared = BOOTS[boot]
    tests = write_list(tmp_path, {"t": {"seeds": [7, 8]}}, args=["+verilator+seed+{seed}"], branch_at="call")
    outcome = tine.run("--tests", tests, compile_program(source))
    listed = by_name(tine, outcome.result["run"])
    assert len(listed) == 2
    for name, test in listed.items():
        if is_shared:
            assert test["verdict"] == "passed", test
            assert outcome.files[f"{name}/stdout.log"].decode().startswith(f"+verilator+seed+{test['seed']} "), test
        else:
            assert test["verdict"] == "failed" and test["reason"].startswith("refused: "), test


@pytest.mark.parametrize("body", [
    pytest.param("return Harness::Get().time;", id="singleton"),
    pytest.param("static const uint64_t start = h->time; return h->time - start;", id="static"),
    pytest.param("std::lock_guard<std::mutex> lock(mutex); return h->time;", id="mutex"),
    pytest.param("return Elsewhere();", id="elsewhere", marks=pytest.mark.xfail(
        reason="H105: a function of another file is not guarded", strict=True, raises=AssertionError)),
])
def test_a_harness_that_evaluates_in_its_constructor_has_its_max_time(body, tine, tmp_path):
    program = verilate_text({"tb.sv": DESIGN, "main.cpp": EVALUATES_EARLY % body, "elsewhere.cpp": ELSEWHERE})
    tests = write_list(tmp_path, {"ample": {"max_time": 1000}, "short": {"max_time": 9}})
    listed = by_name(tine, tine.run("--tests", tests, program).result["run"])
    assert listed["ample"]["verdict"] == "passed", listed
    assert listed["short"]["reason"].startswith("passed max_time (9)"), listed


def test_a_line_that_only_speaks_of_errors_fails_no_test(tine, tmp_path, compile_program):
    verdicts = {
        "  UVM_ERROR count: 0": "passed",
        "  UVM_ERROR     0": "passed",
        "  UVM_ERROR count: 0; UVM_FATAL count: 0": "passed",
        "UVM_INFO a.sv(3) @ 0: c [DEM] demoted UVM_ERROR [CRC] to UVM_INFO": "passed",
        "  UVM_ERROR count: 10": "failed",
        "  UVM_ERROR count: 0; UVM_FATAL count: 1": "failed",
        "  UVM_ERROR 0 packets came": "failed",
        "booting UVM_ERROR [CRC] bad": "failed",
        "UVM_INFO booting UVM_ERROR a.sv(3) @ 5: bad": "failed",
    }
    tests = write_list(tmp_path, {f"t{i}": [f"say={line}"] for i, line in enumerate(verdicts)})
    listed = by_name(tine, tine.run("--tests", tests, compile_program(SUBJECT)).result["run"])
    assert {line: listed[f"t{i}"]["verdict"] for i, line in enumerate(verdicts)} == verdicts
