"""A job of many rounds needs room for its latest snapshots, not for all of them."""

import contextlib
import os

import pytest

from harness.processes import sampling, wait_until

STATE_MIB = 16
ROUNDS = 80

# Each round rewrites all of the state, in the root or in children, and children then read all of it.
ROUNDS_PROGRAM = """
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
#include <numeric>
int main(int, char** argv) {
  const size_t part = size_t(atoi(argv[1])) << 14;
  std::vector<uint64_t> state(8 * part);
  const std::vector<uint64_t> constant(1 << 16, 0x0101010101010101);  // Its blocks are all alike.
  std::vector<uint64_t> blinking(1 << 16);                            // And so are these, every other round.
  std::iota(state.begin(), state.end(), 0);
  const auto step = [&](size_t i) {
    for (uint64_t& word : std::span(state).subspan(i * part, part)) word = word * 0x9e3779b97f4a7c15 + 1;
  };
  uint64_t sum = 0;
  for (int round = 0; round < atoi(argv[2]); ++round) {
    if (argv[3][0] == 'c') tine::parallel_for(8, step);
    for (size_t i = 0; argv[3][0] == 'r' && i < 8; ++i) step(i);
    std::fill(blinking.begin(), blinking.end(), round % 2 ? constant[0] : ~uint64_t(round));
    tine::parallel_for(8, [&](size_t i) {
      sum += std::reduce(&state[i * part], &state[i * part] + part) + constant[i << 13] - blinking[i << 13];
    }, {.reduce = {tine::sum(sum)}});
    if (round == atoi(argv[2]) - 2) puts("nearly"), fflush(stdout);
    while (round == atoi(argv[2]) - 2 && tine::io::read("gate", 0, 1).empty()) {}
  }
  printf("%lu", sum);
}"""


def expected_text():
    count = STATE_MIB << 17
    state_sum, total, constant = count * (count - 1) // 2, 0, 0x0101010101010101
    for round_number in range(ROUNDS):
        state_sum = (state_sum * 0x9E3779B97F4A7C15 + count) % 2**64
        total += state_sum + 8 * (constant - (constant if round_number % 2 else ~round_number))
    return f"nearly\n{total % 2**64}"


@pytest.fixture
def gate(tmp_path):
    """The last round waits until this file is not empty."""
    (tmp_path / "gate").touch()
    return tmp_path / "gate"


@pytest.fixture
def job(compile_program, gate):
    return ["--live", f"gate={gate}", compile_program(ROUNDS_PROGRAM), "--", STATE_MIB, ROUNDS]


def spilled_mib(pid):
    total = 0
    with contextlib.suppress(OSError):
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                if "/spill-" in os.readlink(path := f"/proc/{pid}/fd/{descriptor}"):
                    total += 512 * os.stat(path).st_blocks
    return total >> 20


@pytest.mark.parametrize("writer", ["root", "children"])
def test_old_snapshots_do_not_pile_up(writer, tine, job, gate):
    gate.write_text("open")
    running = tine.start_run("--memory", "64M", *job, writer)
    with sampling(lambda: spilled_mib(running.pid)) as spilled:
        outcome = running.wait()
    assert outcome.stdout == expected_text(), outcome
    assert outcome.result["stats"]["attempts"] == outcome.result["stats"]["tasks"]
    assert max(spilled) <= 4 * STATE_MIB


@pytest.mark.parametrize("small_disks", [4], indirect=True)
@pytest.mark.parametrize("writer", ["root", "children"])
def test_a_node_can_be_lost_after_many_rounds(writer, small_disks, job, gate):
    cluster = small_disks  # They could not hold all the rounds.
    running = cluster.start_run(*job, writer)
    wait_until(lambda: "nearly" in running.text_so_far() or running.process.poll(), "the last round")
    victim = next(node["id"] for node in cluster.nodes() if node["id"] != cluster.lead_of(running.run_id()))
    cluster.kill(victim)
    gate.write_text("open")
    outcome = running.wait()
    assert outcome.stdout == expected_text(), outcome


# Each level rewrites all of the array, and then hands it on.
LEVELS_PROGRAM = """
#include <tine/tine.h>
#include <cstdio>
#include <numeric>
std::vector<uint64_t> state(1 << 21);
void Step() { for (uint64_t& word : state) word = word * 0x9e3779b97f4a7c15 + 1; }
int main() {
  std::iota(state.begin(), state.end(), 0);
  for (int round = 0; round < 40; ++round) tine::fork([] { Step(), tine::fork(Step).join(); }).join();
  printf("%lu", std::reduce(state.begin(), state.end()));
}"""


def test_what_a_child_wrote_for_its_own_children_does_not_pile_up(tine, compile_program):
    running = tine.start_run("--memory", "64M", compile_program(LEVELS_PROGRAM))
    with sampling(lambda: spilled_mib(running.pid)) as spilled:
        outcome = running.wait()
    count = STATE_MIB << 17
    total = count * (count - 1) // 2
    for _ in range(80):
        total = (total * 0x9E3779B97F4A7C15 + count) % 2**64
    assert outcome.stdout == str(total), outcome
    assert outcome.result["stats"]["attempts"] == outcome.result["stats"]["tasks"]
    assert max(spilled) <= 4 * STATE_MIB


NESTED_COLUMNS_PROGRAM = """
#include <tine/tine.h>
#include <cstdio>
constexpr size_t kSide = 1500;
int main() {
  std::vector<unsigned char> matrix(kSide * kSide);
  tine::fork([&] {
    tine::parallel_for(kSide, [&](size_t column) {
      for (size_t row = 0; row < kSide; ++row) matrix[row * kSide + column] = row * 7 + column;
    });
  }).join();
  size_t wrong = 0;
  for (size_t i = 0; i < matrix.size(); ++i) wrong += matrix[i] != static_cast<unsigned char>(i / kSide * 7 + i % kSide);
  printf("%zu wrong", wrong);
}"""


def test_a_child_can_hand_on_all_the_columns_that_its_own_children_wrote(tine, compile_program):
    outcome = tine.run(compile_program(NESTED_COLUMNS_PROGRAM))
    assert outcome.stdout == "0 wrong", outcome
