#include "tools/report/junit.h"

#include <algorithm>

#include "data/store/file_cursor.h"
#include "execute/task/test_list.h"
#include "runs/run/run_id.h"
#include "tools/report/json.h"
#include "tools/report/test_text.h"

namespace tine {
namespace {

using Seconds = std::chrono::duration<double>;

// By default libxml2 refuses a document that has a text of over 10,000,000 bytes.
constexpr std::uint64_t kMostBytesAtEachEnd = 4'900'000;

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

// One stream of one test's text.
class CaseText {
 public:
  CaseText(const TestCase& test, abi::Stream stream, FileCursor& cursor) : cursor_(cursor) {
    for (const Stretch& stretch : test.text) {
      if (stretch.stream != stream) continue;
      stretches_.push_back(stretch);
      size_ += stretch.end - stretch.begin;
    }
  }

  // As valid UTF-8, in which one byte may have become three. If that is too long, `gap` stands for its middle.
  Result<std::string> Read(std::string_view gap) {
    const bool is_whole = size_ <= 2 * kMostBytesAtEachEnd;
    const std::string start = AsValidUtf8(TRY(ReadPart(0, is_whole ? size_ : kMostBytesAtEachEnd)));
    if (is_whole && start.size() <= 2 * kMostBytesAtEachEnd) return start;
    const std::string end = AsValidUtf8(TRY(ReadPart(size_ - std::min(size_, kMostBytesAtEachEnd), size_)));
    return fmt::format("{}\n[{}]\n{}", start.substr(0, kMostBytesAtEachEnd), gap,
                       end.substr(end.size() - std::min(end.size(), kMostBytesAtEachEnd)));
  }

 private:
  Result<std::string> ReadPart(std::uint64_t from, std::uint64_t to) {
    std::string text;
    for (std::uint64_t before = 0; const Stretch& stretch : stretches_) {
      const std::uint64_t size = stretch.end - stretch.begin;
      for (std::uint64_t at = std::max(from, before); at < std::min(to, before + size);) {
        const ByteView piece = TRY(cursor_.ReadUpTo(stretch.begin + at - before, std::min(to, before + size) - at));
        text += AsText(piece);
        at += piece.size();
      }
      before += size;
    }
    return text;
  }

  FileCursor& cursor_;
  std::vector<Stretch> stretches_;
  std::uint64_t size_ = 0;
};

Result<> WriteText(std::ostream& xml, std::string_view tag, CaseText text, const std::string& where) {
  const std::string shown = TRY(text.Read("the middle is left out; to see all: tine logs " + where));
  if (!shown.empty()) xml << fmt::format("      <{0}>{1}</{0}>\n", tag, XmlText(shown, /*is_attribute=*/false));
  return {};
}

// A list's tests have their text among their files. Its root has that of the shared boot.
Result<> WriteLogs(std::ostream& xml, const TestCase& test, const RunRecord& record, BlobSource& blobs,
                   const std::string& where) {
  for (const auto& [tag, log, of_root] : {std::tuple("system-out", kStdoutLog, record.stdout_text),
                                          std::tuple("system-err", kStderrLog, record.stderr_text)}) {
    const auto saved = record.files.find(fmt::format("{}/{}", test.name, log));
    if (!test.task.is_root() && saved == record.files.end()) continue;
    const FileRef& file = test.task.is_root() ? of_root : saved->second;
    FileCursor cursor(blobs, file);
    TRY(WriteText(xml, tag, {{.text = {{.end = file.size}}}, abi::Stream::kStdout, cursor}, where));
  }
  return {};
}

// Those whose value is empty are left out.
void WriteProperties(std::ostream& xml, std::string_view indent,
                     std::initializer_list<std::pair<std::string_view, std::string>> properties) {
  std::string lines;
  for (const auto& [name, value] : properties) {
    if (!value.empty())
      lines += fmt::format("{}  <property name=\"{}\" value=\"{}\" />\n", indent, name, XmlText(value));
  }
  if (!lines.empty()) xml << fmt::format("{0}<properties>\n{1}{0}</properties>\n", indent, lines);
}

void WriteVerdict(std::ostream& xml, const TestCase& test, const Signatures& signatures, const std::string& where) {
  WriteProperties(xml, "      ",
                  {{"seed", test.seed ? std::to_string(*test.seed) : ""},
                   {"new", test.novelty == Novelty::kUnknown ? "" : fmt::to_string(test.is_new())},
                   {"unneeded_waiver", test.unneeded_waiver}});
  if (test.is_green()) return;
  const std::string advice =
      XmlText(fmt::format("to look: tine {} {}", test.verb_to_look(), where), /*is_attribute=*/false);
  if (test.waived) {
    xml << fmt::format("      <skipped message=\"waived: {}\">{}\n{}</skipped>\n", XmlText(test.waived->reason),
                       XmlText(test.waived->failure, /*is_attribute=*/false), advice);
  }
  if (test.failure) {
    xml << fmt::format("      <failure message=\"{}\" type=\"{}\">{}{}</failure>\n", XmlText(*test.failure),
                       XmlText(signatures.Of(FirstErrorOf(test))),
                       test.is_new() ? "new since this job's last run; " : "", advice);
  }
  if (test.error) xml << fmt::format("      <error message=\"{}\">{}</error>\n", XmlText(*test.error), advice);
}

}  // namespace

Result<> WriteJunitSuite(const Manifest& manifest, const std::string& suite, const TestCases& cases,
                         std::string_view cluster_flag, BlobSource& blobs, std::ostream& xml) {
  const RunRecord& record = manifest.record;
  const std::string name = suite.empty() ? ToString(manifest.id) : XmlText(suite);
  const auto waived = std::ranges::count(cases, TestVerdict::kWaived, &TestCase::verdict);

  xml << fmt::format(
      "  <testsuite name=\"{}\" tests=\"{}\" failures=\"{}\" errors=\"{}\"{} time=\"{:.3f}\">\n", name, cases.size(),
      std::ranges::count_if(cases, [](const TestCase& test) { return test.failure.has_value(); }),
      std::ranges::count_if(cases, [](const TestCase& test) { return test.error.has_value(); }),
      waived == 0 ? "" : fmt::format(" skipped=\"{}\"", waived), Seconds(record.stats.wall_time).count());
  WriteProperties(xml, "    ",
                  {{"run", ToString(manifest.id)},
                   {"seed", std::to_string(manifest.spec.job.seed)},
                   {"status", std::string(ToString(record.status))},
                   {"reason", record.reason},
                   {"night", manifest.spec.night},
                   {"labels", DescribeLabels(manifest.spec.labels)}});
  Signatures signatures;
  AddFirstErrors(cases, signatures);
  FileCursor out(blobs, record.stdout_text);
  FileCursor err(blobs, record.stderr_text);
  for (const TestCase& test : cases) {
    const bool is_empty = test.is_green() && test.text.empty() && !test.seed && test.unneeded_waiver.empty();
    xml << fmt::format("    <testcase classname=\"{}\" name=\"{}\"{}{}>\n", name, XmlText(test.label()),
                       test.cpu_time ? fmt::format(" time=\"{:.3f}\"", Seconds(*test.cpu_time).count()) : "",
                       is_empty ? " /" : "");
    if (is_empty) continue;
    const std::string where = fmt::format("{} --task {}{}", ToString(manifest.id), test.task_word(), cluster_flag);
    WriteVerdict(xml, test, signatures, where);
    TRY(WriteText(xml, "system-out", {test, abi::Stream::kStdout, out}, where));
    TRY(WriteText(xml, "system-err", {test, abi::Stream::kStderr, err}, where));
    if (manifest.spec.job.tests && (test.failure || (test.error && !test.task.is_root()))) TRY(WriteLogs(xml, test, record, blobs, where));
    xml << "    </testcase>\n";
  }
  xml << "  </testsuite>\n";
  return {};
}

}  // namespace tine
