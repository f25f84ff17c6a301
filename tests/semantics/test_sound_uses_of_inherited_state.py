"""Sound uses of scratch files, a gzFile and a signal stack are not refused, and lose nothing."""

import pytest

SOURCE = r"""
#include <fcntl.h>
#include <ftw.h>
#include <tine/tine.h>
#include <unistd.h>
#include <zlib.h>
#include <cassert>
#include <csetjmp>
#include <csignal>
#include <filesystem>
#include <fstream>
namespace fs = std::filesystem;
char arena[1 << 16];
int main(int, char** argv) {
  const std::string how = argv[1];
  std::ofstream("/tmp/golden") << "g";
  const auto test = [](size_t) {
    fs::copy_file("/tmp/golden", "/tmp/work/copy", fs::copy_options::overwrite_existing);
    assert(std::ifstream("/tmp/work/copy").get() == 'g');
  };
  fs::create_directory("/tmp/work");
  tine::parallel_for(2, test);
  if (how == "again") tine::parallel_for(2, test);
  if (how == "nftw") nftw("/tmp/work", [](const char* path, const struct stat*, int, FTW*) { return remove(path); }, 9, FTW_DEPTH);
  if (how == "transparent") {
    gzFile log = gzopen("log", "wT");
    const auto put = [=](size_t) { gzputs(log, "line\n"), gzflush(log, Z_SYNC_FLUSH); };
    put(0), tine::parallel_for(2, put, {.keep = tine::only()}), gzclose(log);
  }
  if (how == "appended") {
    tine::parallel_for(2, [](size_t) { std::ofstream("/tmp/work/copy", std::ios::app) << "x"; });
    test(0);
  }
  if (how == "closed") {
    const int file = creat("log", 0644);
    gzFile log = gzdopen(dup(file), "w");
    gzputs(log, "line"), gzclose(log), dup(file);
    tine::fork([=] { write(file, "x", 1); }, {.keep = tine::only()}).join();
  }
  static sigjmp_buf* back;
  static const bool jumps = how.starts_with("jump");
  if (how == "restored" || how == "jumping_siblings") {
    tine::parallel_for(2, [](size_t i) {
      stack_t stack = {arena, 0, sizeof arena}, old;
      struct sigaction action = {};
      action.sa_sigaction = [](int, siginfo_t* info, void*) {
        [[maybe_unused]] volatile int copy = info->si_signo;
        if (jumps) siglongjmp(*static_cast<sigjmp_buf*>(info->si_ptr), 1);
      };
      action.sa_flags = SA_ONSTACK | SA_SIGINFO;
      sigaltstack(&stack, &old), sigaction(SIGUSR1, &action, nullptr);
      sigjmp_buf here;
      if (sigsetjmp(here, 1) == 0) sigqueue(getpid(), SIGUSR1, {.sival_ptr = &here});
      sigaltstack(&old, nullptr);
    });
  }
  if (how == "stack" || how == "jump") {
    tine::fork([] {
      const stack_t stack = {arena, 0, sizeof arena};
      struct sigaction action = {};
      action.sa_handler = [](int) { if (jumps) siglongjmp(*back, 1); }, action.sa_flags = SA_ONSTACK;
      sigaltstack(&stack, nullptr), sigaction(SIGUSR1, &action, nullptr);
      sigjmp_buf here;
      back = &here;
      if (sigsetjmp(here, 1) == 0) raise(SIGUSR1);
      signal(SIGUSR1, SIG_IGN);
      arena[0] = 1;
    }).join();
    assert(arena[0] == 1);
  }
}"""
JUMPS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="B101: the frames of a handler that jumped stay")


@pytest.mark.parametrize("how", ["control", "again", "nftw", "transparent", "appended", "closed", "restored", "stack",
                                 "jump", pytest.param("jumping_siblings", marks=JUMPS)])
def test_it_still_runs(tine, compile_program, how):
    outcome = tine.run("--no-backtrace", compile_program(SOURCE, "-lz"), "--", how)
    assert outcome.code == 0, outcome
