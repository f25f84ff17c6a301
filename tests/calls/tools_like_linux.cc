// Each way of starting a tool and talking to it. A plain build must print the same.
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <iostream>
#include <string>
#include <vector>

namespace {

constexpr std::string_view kProblem = "(declare-const x Int)(assert (= (* 3 x) 21))(check-sat)(get-value (x))\n";

struct Tool {
  pid_t pid = 0;
  int to = -1;
  int from = -1;
};

int changed_by_child = 1;

Tool Fork(std::vector<const char*> words) {
  std::array<int, 2> in{}, out{};
  pipe2(in.data(), O_CLOEXEC);
  pipe2(out.data(), O_CLOEXEC);
  Tool tool{fork(), in[1], out[0]};
  if (tool.pid == 0) {
    changed_by_child = 2;
    words.push_back(nullptr);
    std::fclose(stdin);
    std::signal(SIGPIPE, SIG_DFL);
    dup2(in[0], STDIN_FILENO);
    dup2(out[1], STDOUT_FILENO);
    execvp(words[0], const_cast<char**>(words.data()));
    _exit(127);
  }
  std::printf("the parent still has %d and %zu words\n", changed_by_child, words.size());
  close(in[0]);
  close(out[1]);
  return tool;
}

std::string ReadUntil(int from, std::string_view end) {
  std::string text;
  for (char c = 0; !text.ends_with(end) && read(from, &c, 1) == 1;) text += c;
  return text;
}

void Finish(const Tool& tool) {
  close(tool.to);
  std::cout << ReadUntil(tool.from, "the end") << std::flush;
  close(tool.from);
  int status = -1;
  const bool is_it = waitpid(tool.pid, &status, 0) == tool.pid;
  std::printf("waited %d, status %#x, and then %d\n", is_it, status, wait(nullptr));
}

void Converse() {
  const Tool solver = Fork({"z3", "-in"});
  write(solver.to, kProblem.data(), kProblem.size());
  std::cout << ReadUntil(solver.from, "))\n");
  pollfd reply{solver.from, POLLIN, 0};
  std::printf("silent %d %d, running %d\n", poll(&reply, 1, 0), poll(&reply, 1, 20), waitpid(-1, nullptr, WNOHANG));
  fcntl(solver.from, F_SETFL, O_NONBLOCK);
  ReadUntil(solver.from, "\n");
  std::printf("%s\n", std::strerror(errno));
  fcntl(solver.from, F_SETFL, 0);
  dprintf(solver.to, "(assert (< x 0))(check-sat)\n");
  std::printf("replies %d\n", poll(&reply, 1, -1));
  Finish(solver);
}

void KillOne() {
  const Tool solver = Fork({"z3", "-in"});
  kill(solver.pid, SIGKILL);
  siginfo_t end{};
  waitid(P_PID, solver.pid, &end, WEXITED | WNOWAIT);
  write(solver.to, "x", 1);
  std::printf("ended by %d %d: %s\n", end.si_code, end.si_status, std::strerror(errno));
  Finish(solver);
}

void SendMuch() {
  const Tool counter = Fork({"wc", "-c"});
  const std::string piece(100'000, 'x');
  for (int i = 0; i < 30; ++i) write(counter.to, piece.data(), piece.size());
  Finish(counter);
}

void Spawn() {
  std::array<int, 2> out{};
  pipe(out.data());
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "a problem", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, out[1], STDOUT_FILENO);
  std::array<const char*, 3> words = {"z3", "-in"};
  Tool solver{.from = out[0]};
  std::printf("%d\n", posix_spawnp(&solver.pid, "z3", &actions, nullptr, const_cast<char**>(words.data()), environ));
  close(out[1]);
  Finish(solver);
}

void UseCommands() {
  FILE* replies = popen("z3 -in < 'a problem'", "r");
  std::cout << ReadUntil(fileno(replies), "the end");
  std::printf("%#x\n", pclose(replies));
  std::fflush(stdout);
  FILE* questions = popen("z3 -in", "w");
  std::fputs("(echo \"to the task's stdout\")(nonsense\n", questions);
  std::printf("%#x\n", pclose(questions));
  std::printf("%#x\n", std::system("z3 -in <\"a problem\" >answer"));
  std::printf("%#x\n", std::system("z3 -no-such-flag >> answer 2>&1"));
  std::cout << std::ifstream("answer").rdbuf();
}

void UseOwnPipe() {
  std::array<int, 2> ends{};
  pipe(ends.data());
  dprintf(ends[1], "to itself\n");
  int ready = 0;
  ioctl(ends[0], FIONREAD, &ready);
  close(ends[1]);
  std::cout << ready << ' ' << ReadUntil(ends[0], "the end");
}

}  // namespace

int main() {
  std::signal(SIGPIPE, SIG_IGN);
  std::ofstream("a problem") << kProblem;
  Converse();
  KillOne();
  SendMuch();
  Spawn();
  UseCommands();
  UseOwnPipe();
}
