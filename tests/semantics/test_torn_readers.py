"""A reader is memory, which is merged, over a position, which is not. It never skips or repeats data in silence (rule 8)."""

import pytest


def assert_has_no_position(outcome):
    assert outcome.result["status"] == "failed" and "seek before reading again" in outcome.result["failure"]["reason"], outcome


READS_AHEAD_THROUGH_A_FILE = r"""
#include <tine/tine.h>
#include <cstdio>
FILE* file;
char buffer[4];
std::size_t next, end;
char Get() {
  if (next == end) end = std::fread(buffer, 1, sizeof buffer, file), next = 0;
  return buffer[next++];
}
int main() {
  file = std::tmpfile();
  std::fputs("abcdefghijklmnop", file);
  std::rewind(file);
  tine::fork([] { Get(), Get(); }).join();
  for (int i = 0; i < 4; ++i) std::putchar(Get());
}
"""


def test_a_reader_over_a_file_fails_at_its_next_refill(tine, compile_program):
    outcome = tine.run(compile_program(READS_AHEAD_THROUGH_A_FILE))
    assert_has_no_position(outcome)
    assert outcome.stdout == "cd"


READS_INTO_ONE_ARRAY = r"""
#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>
long count;
char block[512];
int main() {
  const int file = open("/tmp/blocks", O_RDWR | O_CREAT, 0644);
  pwrite(file, "ab", 2, 0);
  tine::fork([=] { count = read(file, block, sizeof block); }).join();
  SEEK;
  write(1, block, read(file, block, sizeof block));
}
"""


def test_child_and_parent_read_into_one_array_only_with_a_seek_between(tine, compile_program):
    assert_has_no_position(tine.run(compile_program(READS_INTO_ONE_ARRAY, "-DSEEK=")))
    assert tine.run(compile_program(READS_INTO_ONE_ARRAY, "-DSEEK=lseek(file, 0, SEEK_SET)")).stdout == "ab"


COUNTS_IN_A_GLOBAL = r"""
#include <tine/tine.h>
#include <cstdio>
char next = 'a';
int main() {
  FILE* file = fopencookie(nullptr, "r", {[](void*, char* bytes, size_t) -> ssize_t {
    return bytes[0] = next++, bytes[1] = next++, 2;
  }});
  tine::fork([=] { std::fgetc(file); }, OPTIONS).join();
  std::putchar(std::fgetc(file));
}
"""


@pytest.mark.parametrize("options", ["{}", "{.keep = tine::only(next)}"])
def test_a_cookie_stream_whose_place_is_elsewhere_fails(tine, compile_program, options):
    assert_has_no_position(tine.run(compile_program(COUNTS_IN_A_GLOBAL, f"-DOPTIONS={options}")))


def test_a_cookie_stream_with_a_second_buffer_fails(tine, compile_program):
    source = READS_AHEAD_THROUGH_A_FILE.replace("tine::fork([] { Get(), Get(); })", """
      FILE* outer = fopencookie(nullptr, "r", {[](void*, char* bytes, size_t) -> ssize_t { return *bytes = Get(), 1; }});
      tine::fork([=] { std::fgetc(outer), std::fgetc(outer); })""").replace("putchar(Get())", "putchar(std::fgetc(outer))")
    assert_has_no_position(tine.run(compile_program(source)))


@pytest.mark.parametrize("has_a_place", [False, True])
def test_siblings_may_read_a_cookie_stream_that_keeps_no_place_in_memory(tine, compile_program, has_a_place):
    source = r"""#include <tine/tine.h>
    #include <unistd.h>
    #include <cstdio>
    int descriptor, got[2];
    ssize_t Read(void*, char* bytes, size_t) {
      return HAS_A_PLACE ? pread(descriptor, bytes, 2, lseek(descriptor, 2, SEEK_CUR) - 2) : (*bytes = 'a', 1);
    }
    int main() {
      descriptor = fileno(std::tmpfile()), pwrite(descriptor, "abcd", 4, 0);
      FILE* file = fopencookie(nullptr, "r", {Read});
      tine::parallel_for(2, [=](size_t i) { got[i] = 1, got[i] = std::fgetc(file); }, {.keep = tine::only(got)});
      std::printf("%c%c%c", got[0], got[1], HAS_A_PLACE ? std::fgetc(file) : 'a');
    }"""
    assert tine.run(compile_program(source, f"-DHAS_A_PLACE={has_a_place:d}")).stdout == "aaa"


def test_a_torn_cookie_stream_fails_however_its_cookie_comes_back(tine, compile_program):
    program = compile_program(r"""#include <tine/tine.h>
    #include <cstdio>
    char* next;
    FILE* file;
    void Open() {
      file = fopencookie(next = new char('a'), "r", {[](void* next, char* bytes, size_t) -> ssize_t {
        return bytes[0] = (*(char*)next)++, bytes[1] = (*(char*)next)++, 2;
      }});
    }
    void Read() { std::fgetc(file); }
    int main(int, char** argv) {
      const char how = *argv[1];
      if (how == 'm') tine::fork([] { Open(), tine::fork(Read).join(); }).join(); else Open();
      if (how == 'k') tine::fork(Read, {.keep = tine::only(*next)}).join();
      if (how == 'n') tine::fork([] { tine::fork(Read).join(); }, {.keep = tine::only(*next)}).join();
      if (how == 'd') tine::fork([] { tine::fork(Read).join(); }, {.keep = tine::only(file)}).join();
      std::putchar(std::fgetc(file));
    }""")
    for how in "made by a child", "kept", "nested":
        assert "seek before reading again" in tine.run(program, "--", how).stderr, how
    assert tine.run(program, "--", "dropped").stdout == "a"


KEEPS_A_MEMBER = r"""
#include <tine/tine.h>
#include <cstdio>
struct Cookie { char refills = 0, next = 'a', result = 0; }* cookie = new Cookie;
int main() {
  FILE* file = fopencookie(cookie, "r", {[](void*, char* bytes, size_t) -> ssize_t {
    return ++cookie->refills, bytes[0] = cookie->next++, bytes[1] = cookie->next++, 2;
  }});
  tine::fork([=] { tine::fork([=] { cookie->result = std::fgetc(file); }).join(); }, {.keep = tine::only(cookie->MEMBER)}).join();
  std::putchar(std::fgetc(file));
}
"""


@pytest.mark.parametrize("member", ["next", "refills"])
def test_keeping_any_part_of_a_reader_moves_it(tine, compile_program, member):
    assert_has_no_position(tine.run(compile_program(KEEPS_A_MEMBER, f"-DMEMBER={member}")))


def test_keeping_what_a_reader_never_changes_moves_nothing(tine, compile_program):
    assert tine.run(compile_program(KEEPS_A_MEMBER, "-DMEMBER=result")).stdout == "a"


STORE_WHERE_A_STREAM_WAS = """
#include <tine/tine.h>
#include <fstream>
alignas(64) long arena[80];
int main() {
  new (arena) std::STREAM;
  tine::parallel_for(2, [](std::size_t i) { reinterpret_cast<ELEMENT*>(&arena[WORD])[i] = 7; });
  return arena[WORD] != (7L << 8 * sizeof(ELEMENT) | 7);
}
"""


@pytest.mark.parametrize("stream, word, element", [("ostream(nullptr)", 2, "int"), ("ostream(nullptr)", 2, "char"), ("ofstream", 32, "int")])
def test_unmarked_stores_where_a_stream_was_abandoned_are_merged(tine, compile_program, stream, word, element):
    source = STORE_WHERE_A_STREAM_WAS.replace("STREAM", stream).replace("WORD", str(word)).replace("ELEMENT", element)
    assert tine.run(compile_program(source, "-fno-tine-marks")).code == 0
