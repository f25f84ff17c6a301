"""A C program that a seed makes, with threads, forks, an exec, a library that it loads, and signals.

With no argument, one thread runs at a time, so Linux takes the same path. With `race`, its threads run at once, and it prints all by which
it might tell that a debugger is there: their order, the clock, inode numbers, addresses, and a sum of its own code and of
the C library's."""

import random
import subprocess
from pathlib import Path

FUNCTIONS = 7

LIBRARY = """
__thread int loaded_count = 40;
int in_library(int (*back)(int), int x) {
  loaded_count += x % 7;
  int result = back(x + 1);
  return result ^ loaded_count;
}
"""

START = r"""#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>
#include <x86intrin.h>
int races, total, watched;
__thread int depth;
__thread struct job { int (*function)(int); int x; sem_t gate; } signalled;
volatile unsigned order;
void handler(int number) {
  signalled.x = signalled.function(signalled.x + number);
}
int by_signal(int (*function)(int), int x) {
  signalled = (struct job){function, x};
  raise(SIGUSR1);
  return signalled.x;
}
void* worker(void* given) {
  struct job* job = given;
  for (int i = 0; races && i < 40000; ++i) order = order * 31 + job->x;
  job->x = job->function(job->x);
  return 0;
}
void* gated(void* job) {
  if (!races) sem_wait(&((struct job*)job)->gate); return worker(job);
}
int by_thread(int (*function)(int), int x) {
  struct job jobs[2] = {{function, x}, {function, x + 1}};
  pthread_t threads[2] = {0, 0};
  for (int i = 0; i <= races; ++i) pthread_create(&threads[i], 0, gated, &jobs[i]);
  for (int i = 0; i <= races; ++i) sem_post(&jobs[i].gate), pthread_join(threads[i], 0);
  return jobs[0].x;
}
int by_fork(int (*function)(int), int x) {
  int status = 0;
  if (fork() == 0) _exit(x * 3 + total);
  wait(&status);
  return function(WEXITSTATUS(status));
}
int by_library(int (*function)(int), int x) {
  void* library = dlopen("./libloaded.so", RTLD_NOW);
  int result = ((int (*)(int (*)(int), int))dlsym(library, "in_library"))(function, x);
  dlclose(library);
  return result;
}
int directly(int (*function)(int), int x) {
  return function(x);
}
void tell(void) {
  struct stat file = {0};
  unsigned sum = 0;
  stat("unread/deep/file", &file);
  for (const unsigned char* at = (void*)handler; at < (unsigned char*)tell; ++at) sum = sum * 31 + *at;
  for (int i = 0; i < 4096; ++i) sum = sum * 31 + ((unsigned char*)printf)[i];
  printf("%u %d %llu %lu %p %u %d\n", order, total, __rdtsc(), file.st_ino, malloc(1 << 20), sum, gettid());
  fflush(stdout);
}
"""

ENDINGS = ("return total % 100;", "abort();", "return *(int*)8;", "return total / (argc - argc * (argc > 0));")


def _function(number: int, draw: random.Random) -> str:
    lines = [f"int f{number}(int x) {{", f"  int a = x % 1000 + {draw.randrange(100)}, b = depth++;", "  double half = a / 2.0;"]
    for _ in range(draw.randint(2, 3)):
        simple = [f"for (int i = 0; i < {draw.randint(1, 4)}; ++i)\n    b += a * i % 13;", "watched += a % 3;",
                  f"errno = {draw.randrange(30)};", f"if (a % {draw.randint(2, 3)})\n    total += b;\n  else\n    half += b;"]
        lines.append("  " + draw.choice(simple))
        if number + 1 < FUNCTIONS and (draw.random() < 0.5 or len(lines) == 4):
            way = draw.choice(["directly", "by_signal", "by_thread", "by_fork", "by_library"])
            lines.append(f"  a = {way}(f{draw.randrange(number + 1, min(number + 3, FUNCTIONS))}, a + b) % 1000;")
    return "\n".join([*lines, "  --depth;", "  return a + b + half;", "}", ""])


def build(seed: int, folder: Path) -> None:
    """Makes `program` and its library there."""
    draw = random.Random(seed)
    functions = [_function(number, draw) for number in reversed(range(FUNCTIONS))]
    main = f"""int main(int argc, char** argv) {{
  races = argc > 1 && strcmp(argv[1], "race") == 0;
  sigaction(SIGUSR1, &(struct sigaction){{.sa_handler = handler, .sa_flags = SA_NODEFER}}, 0);
  total += f{draw.randrange(2)}(argc + {draw.randrange(100)});
  if (races) by_thread(f{FUNCTIONS - 2}, 1), tell();
  if (argc < 3) execl("./program", "program", races ? "race" : "alone", "again", (char*)0);
  {ENDINGS[seed % len(ENDINGS)]}
}}
"""
    (folder / "program.c").write_text(START + "".join(functions) + main)
    (folder / "loaded.c").write_text(LIBRARY)
    (folder / "unread/deep").mkdir(parents=True)
    (folder / "unread/deep/file").write_text("unread")
    subprocess.run(["gcc", "-g", "-shared", "-fPIC", "-o", "libloaded.so", "loaded.c"], cwd=folder, check=True)
    subprocess.run(["gcc", "-g", draw.choice(["-pie", "-no-pie"]), "-o", "program", "program.c"], cwd=folder, check=True)
