"""A tree of small forks ends on the smallest node, over data that has spilled."""

import pytest

SOURCE = r"""
#include <immintrin.h>
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <vector>
using W = std::uint64_t;
W* a;
W N = 24 << 20;
W h;
void tree(W x, W n) {
  if (n <= 12000) {
    for (W i = x; i < x + n; i += 8) h += a[i] ^ a[N - 1 - i];
    return;
  }
  tine::parallel_for(2, [=](size_t k) { tree(x + k * (n / 2), n / 2); }, {.reduce = {tine::sum(h)}});
}
int main() {
  a = (W*)malloc(N * 8);
  tine::parallel_for(24, [](size_t t) {
    for (W i = t << 20; i < (t + 1) << 20; i++) a[i] = i * 0x9e3779b97f4a7c15;
  });
  tine::parallel_for(8,
                     [](size_t t) {
                       W s = t;
                       for (W i = t * (N / 16); i < (t + 4) * (N / 16); i += 512) s += a[i];
                       if (t % 4 == 0) {
                         for (W i = 0; i < N / 8; i += 256) {
                           int x[8];
                           for (int k = 0; k < 8; k++) x[k] = (k * (N / 8) + i) * 2;
                           s += _mm256_extract_epi32(
                               _mm256_i32gather_epi32((int*)a, _mm256_loadu_si256((__m256i*)x), 4), 3);
                         }
                       }
                       if (t % 4 == 1) {
                         for (W i = 0; i < N / 200; i += 64)
                           for (W k = 0; k < 200; k++) s += a[k * (N / 200) + i];
                       }
                       if (t % 4 == 2) {
                         for (W q = 0; q < 200000; q++) s = s * 3 + a[s % (1 << 20) + t * 99999];
                       }
                       if (t == 3) {
                         FILE* f = fopen("/out/x", "w");
                         fwrite(a + 5, 8, 1 << 21, f);
                         fclose(f);
                         s += memcmp(a, a + N / 2, N);
                       }
                       h += s;
                     },
                     {.reduce = {tine::sum(h)}});
  tree(0, N);
  printf("%lx\n", h);
}
"""


@pytest.mark.xfail(strict=False, reason="H4000: on a crowded host, some runs are aborted")
def test_a_tree_with_a_reducer_ends_on_the_smallest_node(tine, compile_program):
    outcome = tine.run("--seed", 1, "--slots", 2, "--memory", "64M", compile_program(SOURCE, "-mavx2"))
    assert outcome.result["status"] == "ok", outcome
