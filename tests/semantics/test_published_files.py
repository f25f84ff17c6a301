"""A parent's descriptors go with a scratch file that its child renames into /out (L166)."""

import subprocess

import pytest

SOURCE = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>
#include <fstream>
int main(int, char** argv) {
  const std::string how = argv[1];
  const char* draft = "/tmp/d/draft";
  FILE* file = fopen(draft, argv[2]);
  const auto put = [&](const char* text) { fputs(text, file), fflush(file); };
  const auto child = [](auto body) { tine::fork(body).join(); };
  const auto publish = [&] { rename(draft, "moved"); };
  put("0");
  if (how == "plain") child(publish);
  if (how == "closed") child([&] { fclose(file), publish(); });
  if (how == "twice") child([&] { rename(draft, "/tmp/x"), rename("/tmp/x", "y"), rename("y", "/tmp/z"), rename("/tmp/z", "moved"); });
  if (how == "folder") child([&] { rename("/tmp/d", "d"), rename("d/draft", "moved"); });
  if (how == "grandchild") child([&] { child(publish), put("g"); });
  if (how == "failed") tine::fork_each(1, [&](int) { publish(), abort(); }).join_all();
  if (how == "after") child([&] { publish(), put("c"); });
  if (how == "before") child([&] { put("c"), publish(); });
  if (how == "later") child(publish), tine::parallel_for(2, [&](int) { put("c"); });
  if (how == "removed") child([&] { publish(), unlink("moved"), std::ofstream("moved") << "other"; });
  if (how == "replaced") child([&] { publish(), std::ofstream("new") << "other", rename("new", "moved"); });
  if (how == "only") tine::fork(publish, {.keep = tine::only()}).join();
  if (how == "mapped") *static_cast<char*>(mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, fileno(file), 0)) = 'm', child(publish);
  if (how == "read") child(publish), rewind(file), printf("%c", fgetc(file)), fseek(file, 0, SEEK_END);
  if (how == "stdout") dup2(fileno(file), 1), child(publish), child([] { printf("t"); });
  if (how == "text") dup2(fileno(file), 1), child([&] { publish(), printf("t"); });
  if (how == "reused" || how == "beside") {
    auto first = tine::fork(publish);
    how == "beside" ? put("p") : void(std::ofstream(draft) << "next");
    first.join();
  }
  if (how == "buffered") fputs("b", file), child(publish);
  if (how == "cut" || how == "stored") {
    auto* mapped = how == "cut" ? nullptr : static_cast<char*>(mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, fileno(file), 0));
    auto first = tine::fork(publish);
    how == "cut" ? void(ftruncate(fileno(file), 0)) : void(*mapped = 'm');
    first.join();
    return 0;
  }
  if (how == "siblings") {
    tine::parallel_for(2, [&](int i) { std::ofstream(draft) << i, rename(draft, i == 0 ? "moved" : "next"); });
  }
  if (how != "siblings" && how != "mapped") put("1");
  fclose(file);
}"""


@pytest.fixture
def run(tine, compile_program):
    return lambda *words: tine.run("--no-backtrace", compile_program(SOURCE), "--", *words)


@pytest.mark.parametrize("mode", ["a+", "w+"])
@pytest.mark.parametrize("how,text", [
    ("plain", b"01"), ("closed", b"01"), ("twice", b"01"), ("folder", b"01"), ("grandchild", b"0g1"), ("failed", b"01"),
    ("after", b"0c1"), ("later", b"0cc1"), ("removed", b"other"), ("replaced", b"other"), ("only", b"0"), ("mapped", b"m"),
    ("read", b"01"), ("stdout", b"0t1"), ("reused", b"01"), ("siblings", b"0"), ("buffered", b"0b1"),
])
def test_writes_follow_a_scratch_file_that_a_child_made_an_output(run, how, mode, text):
    outcome = run(how, mode)
    assert outcome.code == 0 and outcome.files["moved"] == text, outcome
    assert outcome.files.get("next") == (b"1" if how == "siblings" else None)
    assert outcome.stdout == ("0" if how == "read" else "")


def test_an_append_follows_what_the_child_wrote_first(run):
    outcome = run("before", "a")
    assert outcome.code == 0 and outcome.files["moved"] == b"0c1", outcome


@pytest.mark.parametrize("how,reason", [("beside", "a child renamed"), ("text", "a child renamed"), ("cut", "a child renamed"),
                                        ("before", "no position")])
def test_what_cannot_follow_fails_by_name(run, how, reason):
    outcome = run(how, "w")
    assert outcome.code == 1 and reason in outcome.stderr, outcome


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="L166: a store through a mapping is not noticed")
def test_a_store_between_the_fork_and_the_join_is_not_lost(run):
    outcome = run("stored", "w+")
    assert outcome.files.get("moved") == b"m" or "a child renamed" in outcome.stderr, outcome


def test_a_direct_start_delivers_them_too(tine, compile_program, tmp_path):
    (work := tmp_path / "work").mkdir()
    (work / "moved").write_text("last night's")
    subprocess.run([compile_program(SOURCE), "plain", "w"], cwd=work, env=tine.env, timeout=120, check=True)
    assert (work / "moved").read_text() == "01"
