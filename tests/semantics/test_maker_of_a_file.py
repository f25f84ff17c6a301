"""A conflict over a file names its first maker, and not the task that joined an append to it."""

SOURCE = r"""
#include <tine/tine.h>

#include <cstdio>

void Write(const char* mode) { fputs(mode, fopen("result", mode)); }

int main(int, char** argv) {
  const auto work = [](size_t i) {
    if (i == 1) return Write("w");
    for (const char* mode : {"w", "a"}) tine::fork([=] { Write(mode); }).join();
  };
  if (argv[1][0] == 'b') tine::parallel_for(2, work);
  for (size_t i = 0; i < 2; ++i) tine::fork([&] { work(i); }).join();
}
"""


def test_a_file_that_was_appended_to_is_still_its_makers(tine, compile_program):
    conflicts = [tine.run(compile_program(SOURCE), "--", how).result["conflict"] for how in ("after", "beside")]
    assert [(conflict["task"], conflict["other"]) for conflict in conflicts] == [("0.1", "0.0.0")] * 2
