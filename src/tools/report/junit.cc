#include "tools/report/junit.h"

#include <algorithm>

#include "data/store/file_cursor.h"
#include "runs/run/run_id.h"
#include "tools/report/json.h"
#include "tools/report/test_cases.h"

namespace tine {
namespace {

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

}  // namespace

Result<> WriteJunitReport(const Manifest& manifest, std::string_view cluster_flag, BlobSource& blobs,
                          std::ostream& xml) {
  const RunRecord& record = manifest.record;
  const std::deque<TestCase> cases = TRY(ListTestCases(record, blobs));
  const std::string name = manifest.spec.name.empty() ? ToString(manifest.id) : XmlText(manifest.spec.name);

  xml << "<?xml version=\"1.0\"?>\n<testsuites>\n";
  xml << fmt::format("  <testsuite name=\"{}\" tests=\"{}\" failures=\"{}\" errors=\"{}\" time=\"{:.3f}\">\n", name,
                     cases.size(),
                     std::ranges::count_if(cases, [](const TestCase& test) { return test.failure.has_value(); }),
                     std::ranges::count_if(cases, [](const TestCase& test) { return test.error.has_value(); }),
                     std::chrono::duration<double>(record.stats.wall_time).count());
  WriteProperties(xml, manifest);
  FileCursor out(blobs, record.stdout_text);
  FileCursor err(blobs, record.stderr_text);
  for (const TestCase& test : cases) {
    const bool is_empty = test.is_green() && test.text.empty();
    xml << fmt::format("    <testcase classname=\"{}\" name=\"{}\"{}>\n", name, NameChildren(test.task, test.count),
                       is_empty ? " /" : "");
    if (is_empty) continue;
    const std::string where = fmt::format("{} --task {}{}", ToString(manifest.id), test.task.ToString(), cluster_flag);
    for (const auto& [tag, message] : {std::pair("failure", test.failure), std::pair("error", test.error)}) {
      if (!message) continue;
      xml << fmt::format("      <{0} message=\"{1}\">to look: tine debug {2}</{0}>\n", tag, XmlText(*message),
                         XmlText(where, /*is_attribute=*/false));
    }
    TRY(WriteText(xml, "system-out", {test, abi::Stream::kStdout, out}, where));
    TRY(WriteText(xml, "system-err", {test, abi::Stream::kStderr, err}, where));
    xml << "    </testcase>\n";
  }
  xml << "  </testsuite>\n</testsuites>\n";
  return {};
}

}  // namespace tine
