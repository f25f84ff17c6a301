"""Tasks that write no byte twice do not conflict."""

import pytest

APPENDS_AFTER_THE_JOIN = r"""
#include <tine/tine.h>
#include <fstream>
int main() {
  tine::fork([] { std::ofstream("test.log") << "ran\n"; }).join();
  std::ofstream("test.log", std::ios::app) << "passed\n";
}
"""


def test_a_parent_appends_to_the_file_of_a_joined_child(tine, compile_program):
    outcome = tine.run(compile_program(APPENDS_AFTER_THE_JOIN))
    assert (outcome.code, outcome.files) == (0, {"test.log": b"ran\npassed\n"}), outcome


SIBLINGS = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>
#include <csignal>
#include <cstdio>
char stack[1 << 16], seen[2], *text;
size_t length;
void Handle(int, siginfo_t* info, void*) { seen[info->si_int] = 1; }
int main(int, char** argv) {
  const std::string how = argv[1];
  const int file = open("image", O_RDWR | O_CREAT, 0644);
  ftruncate(file, 2);
  const std::span image(static_cast<char*>(mmap(nullptr, 2, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)), 2);
  const auto store = [=](size_t i) { image[i] = 1; };
  if (how == "idle") tine::parallel_for(2, [=](size_t i) { store(i), tine::fork([] {}, {.keep = tine::only()}).join(); });
  if (how == "reducer") tine::parallel_for(2, store, {.keep = tine::only(), .reduce = {tine::bit_or(image)}});
  if (how == "dropped") tine::parallel_for(2, store, {.keep = tine::only()});
  if (how == "unmapped") tine::parallel_for(2, [=](size_t i) { store(i), munmap(image.data(), 2); }, {.keep = tine::only()});
  if (how == "signal") {
    const stack_t other = {stack, 0, sizeof stack};
    struct sigaction action = {};
    action.sa_sigaction = Handle, action.sa_flags = SA_ONSTACK | SA_SIGINFO;
    sigaltstack(&other, nullptr), sigaction(SIGUSR1, &action, nullptr);
    tine::parallel_for(2, [](size_t i) { sigqueue(getpid(), SIGUSR1, {int(i)}); });
    image[0] = seen[0], image[1] = seen[1];
  }
  FILE* log = open_memstream(&text, &length);
  if (how == "stream") tine::parallel_for(2, [=](size_t i) { std::fprintf(log, "%zu", i); });
}"""


@pytest.mark.parametrize("how,kept", [("idle", 1), ("reducer", 1), ("dropped", 0), ("unmapped", 0), ("signal", 1)])
def test_siblings_share_a_mapped_output_or_a_signal_stack(tine, compile_program, how, kept):
    outcome = tine.run(compile_program(SIBLINGS), "--", how)
    assert (outcome.code, outcome.files) == (0, {"image": bytes([kept, kept])}), outcome


def test_a_conflict_in_a_memory_stream_names_it(tine, compile_program):
    outcome = tine.run(compile_program(SIBLINGS), "--", "stream")
    assert outcome.code == 3 and "one stream from open_memstream" in outcome.stderr, outcome
