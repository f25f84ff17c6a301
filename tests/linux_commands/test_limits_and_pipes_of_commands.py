"""Small programs at the edges of limits, pipes, sockets and cores do what they do on Linux."""

import subprocess

import pytest

from harness.images import image_of
from harness.listed import write_list

HEAD = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>
char* Map(void* at, long size, int flags) { return mmap(at, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0); }
"""

# W3781: the calls of GNU make 4.2.1.
VFORK = r"""
int Deep(int n) { volatile char frame[1024]; frame[0] = 1; return n ? Deep(n - 1) + frame[0] : 0; }
int main(void) {
  struct rlimit old, raised;
  getrlimit(RLIMIT_STACK, &old);
  raised = old, raised.rlim_cur = raised.rlim_max;
  setrlimit(RLIMIT_STACK, &raised);
  if (vfork() == 0) setrlimit(RLIMIT_STACK, &old), execl("/bin/sh", "sh", "-c", ":", NULL);
  wait(NULL);
  printf("%d\n", Deep(12000));
}"""

# H3780.
FIFO = r"""
int main(void) {
  mkfifo("fifo", 0600);
  const int reader = open("fifo", O_RDONLY | O_NONBLOCK);
  unlink("fifo");
  printf("%ld\n", splice(reader, 0, open("/dev/null", O_WRONLY), 0, 1, 0));
}"""

# H3784.
FRAME = r"""
int main(void) {
  struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  int server = socket(AF_INET, SOCK_STREAM, 0), near = socket(AF_INET, SOCK_STREAM, 0), size = sizeof at, small = 4096;
  bind(server, (void*)&at, size), listen(server, 1), getsockname(server, (void*)&at, (void*)&size), connect(near, (void*)&at, size);
  const int far = accept(server, 0, 0);
  setsockopt(near, SOL_SOCKET, SO_SNDBUF, &small, 4), setsockopt(far, SOL_SOCKET, SO_RCVBUF, &small, 4);
  static char frame[30000];
  printf("%ld ", write(near, frame, sizeof frame));
  printf("%ld\n", recv(far, frame, sizeof frame, MSG_WAITALL));
}"""

# W3785.
FIXED = r"""
int main(void) {
  char* const memory = Map(0, 600 << 20, 0);
  printf("%d %d\n", Map(memory, 600 << 20, MAP_FIXED) == memory, Map(0, 600 << 20, 0) == MAP_FAILED);
}"""

# H3782: the totals that the limits are checked against come back to what they were.
TOTALS = r"""
long Room(void) {
  long room = 0;
  for (long step = 1L << 30; step >= 4096; step /= 2) {
    char* const tried = Map(0, room + step, MAP_NORESERVE);
    if (tried != MAP_FAILED) munmap(tried, room += step);
  }
  return room;
}
int main(void) {
  const long before = Room();
  for (int seed = 1; seed <= 20; ++seed) {
    srand(seed);
    char* const base = Map(0, 128 << 12, 0);
    for (int i = 0; i < 100; ++i) {
      char* const at = base + (rand() % 64 << 12);
      const int size = (1 + rand() % 32) << 12, kind = rand() % 6;
      if (kind == 0) munmap(at, size);
      if (kind == 1) Map(at, size, MAP_FIXED);
      if (kind == 2) mmap(at, size, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
      if (kind == 3) mprotect(at, size, rand() % 4);
      if (kind == 4) mremap(at, 4096, size, MREMAP_MAYMOVE | MREMAP_FIXED, base + (64 << 12));
      if (kind == 5) madvise(at, size, MADV_DONTDUMP);
    }
    munmap(base, 128 << 12);
    if (Room() != before) return 1;
  }
  if (fork()) wait(NULL);
  printf("%d\n", before > 0 && Room() == before);
}"""

STACKS = r"""
int main(void) {
  for (int i = 0; i < 28000; ++i) {
    char* const stack = Map(0, 65536, 0);
    if (stack == MAP_FAILED || mprotect(stack, 4096, PROT_NONE)) return 1;
  }
  puts("ok");
}"""

# W3787: what Java sets on each UDP socket.
DATAGRAM = r"""
int main(void) {
  const int made = socket(AF_INET6, SOCK_DGRAM, 0), one = 1, zero = 0;
  printf("%d ", setsockopt(made, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, &one, sizeof one));
  printf("%d ", setsockopt(made, IPPROTO_IP, IP_MULTICAST_ALL, &zero, sizeof zero));
  printf("%d\n", setsockopt(made, IPPROTO_IPV6, IPV6_MULTICAST_ALL, &zero, sizeof zero));
}"""

# H3783. The mark is made in place, so that no register or stack has it whole.
SPARSE = r"""
int main(int count, char** words) {
  const long size = atol(words[1]) << 20;
  volatile char* const memory = Map(0, size, MAP_NORESERVE);
  if (count > 2) madvise((char*)memory, size, MADV_DONTDUMP);
  for (int i = 0; i < 8; ++i) memory[i] = 'Q' + i % 2 * 9;
  abort();
}"""
FIND_MARK = "; echo $?; head -c 50000000 core | grep -c -a QZQZQZQZ; :"


def text_of(tine, folder, source, script, **keys):
    folder.mkdir()
    subprocess.run(["gcc", "-w", "-O1", "-static", "-xc", "-", "-o", folder / "model"], input=HEAD + source, text=True, check=True)
    tests = {"t": {"command": ["bash", "-c", script], "outputs": ["none"], **keys}}
    ran = tine.run("--tests", write_list(folder, tests, image=str(image_of("bash", "grep", "head", "sleep"))), "--seed", 1)
    assert ran.code == 0, ran
    return ran.files["t/stdout.log"].decode()


CASES = {
    "vfork_lowers_the_stack": (VFORK, "./model"),
    "a_here_string_by_name": (FIFO, "grep x <<<x </dev/stdin >/dev/null; echo $?"),
    "a_finished_substitution": (FIFO, "f() { sleep 0.1; grep x <$1 >/dev/null; }; f <(echo x); echo $?"),
    "a_fifo_with_no_writer": (FIFO, "./model"),
    "small_buffers_after_connecting": (FRAME, "./model"),
    "a_fixed_mapping_as_data": (FIXED, "ulimit -d 1000000; ./model"),
    "a_fixed_mapping_as_addresses": (FIXED, "ulimit -v 1000000; ./model"),
    "totals_of_data": (TOTALS, "ulimit -d 100000; ./model"),
    "totals_of_addresses": (TOTALS, "ulimit -v 100000; ./model"),
}


@pytest.mark.parametrize("case", CASES)
def test_it_does_what_it_does_on_linux(case, tine, tmp_path):
    source, script = CASES[case]
    text = text_of(tine, tmp_path / "bench", source, script)
    assert text
    assert text == subprocess.check_output(["bash", "-c", script], cwd=tmp_path / "bench", text=True)


def test_a_udp_socket_takes_the_options_of_java(tine, tmp_path):
    assert text_of(tine, tmp_path / "bench", DATAGRAM, "./model") == "0 0 0\n"


@pytest.mark.parametrize("limit", ["-v", "-d"])
def test_many_stacks_fit_under_a_limit(limit, tine, tmp_path):
    assert text_of(tine, tmp_path / "bench", STACKS, f"ulimit {limit} 16000000; ./model", timeout=5) == "ok\n"


@pytest.mark.parametrize(("words", "count"), [("16", 1), ("16 dontdump", 0), ("65536 dontdump", 0)])
def test_a_core_lacks_what_is_not_to_be_dumped(words, count, tine, tmp_path):
    assert text_of(tine, tmp_path / "bench", SPARSE, f"ulimit -c unlimited; ./model {words}{FIND_MARK}") == f"134\n{count}\n"


@pytest.mark.parametrize("mebibytes", [16384, 65536])
def test_a_crash_with_a_sparse_memory_keeps_its_verdict(mebibytes, tine, tmp_path):
    script = f"ulimit -c unlimited; ./model {mebibytes}; echo $? core*"
    assert text_of(tine, tmp_path / "bench", SPARSE, script, timeout=5) == "134 core\n"


@pytest.mark.xfail(strict=True, reason="H3783: a core lacks a mapping of over 2 GiB")
def test_a_core_has_the_used_page_of_a_sparse_memory(tine, tmp_path):
    assert text_of(tine, tmp_path / "bench", SPARSE, f"ulimit -c unlimited; ./model 16384{FIND_MARK}") == "134\n1\n"
