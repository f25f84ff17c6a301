"""Tests whose own memories do not all fit in --memory keep within it, and give the answers of a larger node."""

import pytest

from harness.processes import memory_bytes, sampling

SOURCE = """
#include <sys/mman.h>
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
int main(int, char** argv) {
  const size_t count = atol(argv[1]), stride = atol(argv[2]);
  tine::parallel_for(2, [&](size_t test) {
    auto* ram = (volatile size_t*)mmap(nullptr, 8 * count * stride, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (size_t i = 0; i < count; ++i) ram[i * stride] = 2 * i + test;
    size_t sum = 0;
    for (size_t i = 0; i < count; i += 101) sum = 3 * sum + ram[i * stride];
    printf("%zx\\n", sum);
  }, {.keep = tine::only()});
}"""


@pytest.mark.parametrize(("budget_mib", "count", "stride"), [(300, 25_000_000, 1), (700, 50_000, 1 << 19)], ids=["dense", "sparse"])
def test_pages_and_page_tables_keep_within_the_budget(budget_mib, count, stride, tine, compile_program):
    job = (compile_program(SOURCE), "--", count, stride)
    running = tine.start("run", "--slots", 2, "--memory", f"{budget_mib}M", *job)
    with sampling(lambda: memory_bytes(running.pid)) as samples:
        outcome = running.wait()
    assert outcome.code == 0 and max(samples) <= budget_mib << 20, outcome
    assert outcome.stdout == tine.run("--slots", 1, "--memory", "4G", *job).stdout, outcome
