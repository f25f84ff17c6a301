"""A reader that reads ahead is memory, which is merged, over a position, which is not. See journal/bugs/W17."""

import pytest

from harness.build import compile_program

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


@pytest.mark.xfail(reason="W17: the parent goes on in the child's buffer, and then from its own position", strict=True)
def test_parent_reads_in_order_or_fails(tine, tmp_path):
    (tmp_path / "reader.cc").write_text(READS_AHEAD_THROUGH_A_FILE)
    outcome = tine.run(compile_program(tmp_path / "reader.cc"))
    assert outcome.result["status"] != "ok" or outcome.stdout in ("abcd", "cdef")


READS_INTO_ONE_ARRAY = r"""
#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>
char block[512];
int main() {
  const int file = open("/tmp/blocks", O_RDWR | O_CREAT, 0644);
  pwrite(file, "ab", 2, 0);
  tine::fork([=] { read(file, block, sizeof block); }).join();
  write(1, block, read(file, block, sizeof block));
}
"""


def test_child_and_parent_read_into_one_array(tine, tmp_path):
    (tmp_path / "blocks.cc").write_text(READS_INTO_ONE_ARRAY)
    assert tine.run(compile_program(tmp_path / "blocks.cc")).stdout == "ab"


@pytest.mark.xfail(reason="W17: a count that is kept beside its array cannot be told from a reader's, so it fails", strict=True)
def test_child_and_parent_read_into_one_array_and_keep_the_count(tine, tmp_path):
    source = READS_INTO_ONE_ARRAY.replace("char block", "long count;\nchar block").replace("{ read(", "{ count = read(")
    (tmp_path / "blocks.cc").write_text(source)
    assert tine.run(compile_program(tmp_path / "blocks.cc")).stdout == "ab"


COUNTS_IN_A_GLOBAL = r"""
#include <tine/tine.h>
#include <cstdio>
char next = 'a';
int main() {
  FILE* file = fopencookie(nullptr, "r", {[](void*, char* bytes, size_t) -> ssize_t {
    return bytes[0] = next++, bytes[1] = next++, 2;
  }});
  tine::fork([=] { std::fgetc(file); }).join();
  std::putchar(std::fgetc(file));
}
"""


def test_a_cookie_stream_whose_place_is_elsewhere_reads_in_order_or_fails(tine, tmp_path):
    (tmp_path / "cookie.cc").write_text(COUNTS_IN_A_GLOBAL)
    outcome = tine.run(compile_program(tmp_path / "cookie.cc"))
    assert outcome.result["status"] != "ok" or outcome.stdout in ("a", "b")


@pytest.mark.xfail(reason="NNR3: a read that moves a private position may also move one that is merged", strict=True)
def test_a_cookie_stream_with_a_second_buffer_reads_in_order_or_fails(tine, tmp_path):
    source = READS_AHEAD_THROUGH_A_FILE.replace("tine::fork([] { Get(), Get(); })", """
      FILE* outer = fopencookie(nullptr, "r", {[](void*, char* bytes, size_t) -> ssize_t { return *bytes = Get(), 1; }});
      tine::fork([=] { std::fgetc(outer), std::fgetc(outer); })""").replace("putchar(Get())", "putchar(std::fgetc(outer))")
    (tmp_path / "cookie.cc").write_text(source)
    outcome = tine.run(compile_program(tmp_path / "cookie.cc"))
    assert outcome.result["status"] != "ok" or outcome.stdout in ("abcd", "cdef")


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
      tine::parallel_for(2, [=](size_t i) { got[i] = 1, got[i] = std::fgetc(file); });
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
struct Cookie { char refills = 0, next = 'a'; }* cookie = new Cookie;
int main() {
  FILE* file = fopencookie(cookie, "r", {[](void*, char* bytes, size_t) -> ssize_t {
    return ++cookie->refills, bytes[0] = cookie->next++, bytes[1] = cookie->next++, 2;
  }});
  tine::fork([=] { tine::fork([=] { std::fgetc(file); }).join(); }, {.keep = tine::only(cookie->MEMBER)}).join();
  std::putchar(std::fgetc(file));
}
"""


def test_a_kept_place_that_a_grandchild_moved_is_noticed(tine, compile_program):
    assert "seek before reading again" in tine.run(compile_program(KEEPS_A_MEMBER, "-DMEMBER=next")).stderr


@pytest.mark.xfail(reason="NOM10: a kept statistic in a cookie cannot be told from its place", strict=True)
def test_a_kept_statistic_of_a_cookie_tears_nothing(tine, compile_program):
    assert tine.run(compile_program(KEEPS_A_MEMBER, "-DMEMBER=refills")).stdout == "a"
