#include "tools/report/junit.h"

#include <deque>

#include "data/store/file_cursor.h"
#include "runs/run/run_id.h"
#include "tools/report/json.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

// Where some of a stream's text is.
struct Stretch {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

struct TestCase {
  TaskId task;
  std::optional<std::string> failure;
  std::vector<Stretch> out;
  std::vector<Stretch> err;
};

// XML has no way to write most control characters, nor U+FFFE and U+FFFF.
std::string XmlText(const std::string& raw, bool is_attribute = true) {
  std::string text = AsValidUtf8(raw);
  for (const std::string_view banned : {"\uFFFE", "\uFFFF"}) {
    for (auto at = text.find(banned); at != std::string::npos; at = text.find(banned, at)) {
      text.replace(at, banned.size(), "\uFFFD");
    }
  }
  std::string xml;
  for (const unsigned char c : text) {
    const bool is_space = c == '\t' || c == '\n' || c == '\r';
    if (c == '&' || c == '<' || c == '>') {
      xml += c == '&' ? "&amp;" : c == '<' ? "&lt;" : "&gt;";
    } else if (is_attribute && (is_space || c == '"')) {
      xml += c == '"' ? "&quot;" : fmt::format("&#{:02};", c);
    } else {
      xml += c < ' ' && !is_space ? '?' : static_cast<char>(c);
    }
  }
  return xml;
}

// The last character may go on in the next piece.
std::size_t SizeOfWholeCharacters(std::string_view text) {
  for (std::size_t back = 1; back <= std::min<std::size_t>(text.size(), 3); ++back) {
    if (static_cast<unsigned char>(text[text.size() - back]) >= 0xc0) return text.size() - back;
  }
  return text.size();
}

Result<> WriteText(std::ostream& xml, std::string_view tag, std::span<const Stretch> stretches, FileCursor& stream) {
  if (stretches.empty()) return {};
  xml << "      <" << tag << ">";
  std::string text;
  for (auto [offset, end] : stretches) {
    while (offset < end && xml) {
      const ByteView piece = TRY(stream.ReadUpTo(offset, end - offset));
      offset += piece.size();
      text += AsText(piece);
      const std::size_t whole = SizeOfWholeCharacters(text);
      xml << XmlText(text.substr(0, whole), /*is_attribute=*/false);
      text.erase(0, whole);
    }
  }
  xml << XmlText(text, /*is_attribute=*/false) << "</" << tag << ">\n";
  return {};
}

// The root is no test case, so this is all that tells of a run that went wrong in none of its children.
void WriteProperties(std::ostream& xml, const Manifest& manifest) {
  const auto add = [&](const char* name, const std::string& value) {
    xml << fmt::format("      <property name=\"{}\" value=\"{}\" />\n", name, XmlText(value));
  };
  xml << "    <properties>\n";
  add("run", ToString(manifest.id));
  add("seed", std::to_string(manifest.spec.job.seed));
  add("status", std::string(ToString(manifest.record.status)));
  if (!manifest.record.reason.empty()) add("reason", manifest.record.reason);
  xml << "    </properties>\n";
}

Result<std::deque<TestCase>> GatherCases(const RunRecord& record, BlobSource& blobs) {
  std::deque<TestCase> cases;
  std::map<TaskId, TestCase*> by_task;
  const auto is_below_root = [](const TaskId& task) { return !task.empty() && !task.is_root(); };
  const auto case_of = [&](const TaskId& task) -> TestCase& {
    const auto [found, is_new] = by_task.try_emplace(task.AncestorAt(1));
    if (is_new) found->second = &cases.emplace_back(found->first);
    return *found->second;
  };

  TRY(VisitSteps(record, blobs, [&](Step step) {
    if (is_below_root(step.task) && step.task.depth() == 1) case_of(step.task).failure = std::move(step.failure);
  }));
  if (record.conflict && is_below_root(record.conflict->task)) {
    case_of(record.conflict->task).failure = "conflict: " + DescribeConflict(*record.conflict);
  }
  SequenceReader<TextSpan> spans(blobs, record.text_spans, "index of text");
  TextPosition position;
  while (const std::optional<TextSpan> span = TRY(spans.Next())) {
    const Stretch stretch{position[span->stream], position[span->stream] += span->size};
    if (!is_below_root(span->task)) continue;
    TestCase& test = case_of(span->task);
    std::vector<Stretch>& stretches = span->stream == abi::Stream::kStdout ? test.out : test.err;
    if (stretches.empty() || stretches.back().end != stretch.begin) stretches.push_back(stretch);
    stretches.back().end = stretch.end;
  }
  return cases;
}

}  // namespace

Result<> WriteJunitReport(const Manifest& manifest, BlobSource& blobs, std::ostream& xml) {
  const RunRecord& record = manifest.record;
  const std::deque<TestCase> cases = TRY(GatherCases(record, blobs));
  const std::string name = manifest.spec.name.empty() ? ToString(manifest.id) : XmlText(manifest.spec.name);

  xml << "<?xml version=\"1.0\"?>\n<testsuites>\n";
  xml << fmt::format("  <testsuite name=\"{}\" tests=\"{}\" failures=\"{}\" errors=\"0\" time=\"{:.3f}\">\n", name,
                     cases.size(),
                     std::ranges::count_if(cases, [](const TestCase& test) { return test.failure.has_value(); }),
                     std::chrono::duration<double>(record.stats.wall_time).count());
  WriteProperties(xml, manifest);
  FileCursor out(blobs, record.stdout_text);
  FileCursor err(blobs, record.stderr_text);
  for (const TestCase& test : cases) {
    const bool is_empty = !test.failure && test.out.empty() && test.err.empty();
    xml << fmt::format("    <testcase classname=\"{}\" name=\"{}\"{}>\n", name, test.task.ToString(),
                       is_empty ? " /" : "");
    if (is_empty) continue;
    if (test.failure) {
      xml << fmt::format("      <failure message=\"{}\">to look: tine debug {} --task {}</failure>\n",
                         XmlText(*test.failure), ToString(manifest.id), test.task.ToString());
    }
    TRY(WriteText(xml, "system-out", test.out, out));
    TRY(WriteText(xml, "system-err", test.err, err));
    xml << "    </testcase>\n";
  }
  xml << "  </testsuite>\n</testsuites>\n";
  return {};
}

}  // namespace tine
