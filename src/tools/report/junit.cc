#include "tools/report/junit.h"

#include <algorithm>

#include "data/store/file_cursor.h"
#include "execute/task/test_list.h"
#include "runs/run/run_id.h"
#include "tools/report/test_text.h"
#include "tools/report/xml_text.h"

namespace tine {
namespace {

using Seconds = std::chrono::duration<double>;

// By default libxml2 refuses a document that has a text of over 10,000,000 bytes.
constexpr std::uint64_t kMostTextBytes = 9'800'000;
constexpr std::uint64_t kLeastReasonBytes = 120;
constexpr std::uint64_t kMostPropertyBytes = 2000;
constexpr std::uint64_t kBytesAroundText = 32;  // Its tags.

std::string NameOf(const JunitSuite& suite) {
  return suite.name.empty() ? ToString(suite.manifest.id) : XmlAttribute(suite.name);
}

std::string WhereIs(const JunitSuite& suite, const TestCase& test) {
  return fmt::format("{} --task {}{}", ToString(suite.manifest.id), test.task_word(), suite.cluster_flag);
}

// One stream of one test's text: some stretches of a file.
struct CaseText {
  std::string_view tag;
  FileRef file;
  std::vector<Stretch> stretches;
  std::uint64_t size = 0;

  std::uint64_t wanted_bytes() const { return std::min(size + kBytesAroundText, kMostTextBytes); }

  Result<std::string> ReadAsXml(FileCursor& cursor, std::uint64_t from, std::uint64_t to) const {
    std::string text;
    for (std::uint64_t before = 0; const Stretch& stretch : stretches) {
      const std::uint64_t length = stretch.end - stretch.begin;
      for (std::uint64_t at = std::max(from, before); at < std::min(to, before + length);) {
        const ByteView piece = TRY(cursor.ReadUpTo(stretch.begin + at - before, std::min(to, before + length) - at));
        text += AsText(piece);
        at += piece.size();
      }
      before += length;
    }
    return XmlText(text);
  }

  // If it is too long, `gap` stands for its middle.
  Result<std::string> Read(FileCursor& cursor, std::uint64_t most_bytes, std::string_view gap) const {
    if (size <= most_bytes) {
      if (std::string whole = TRY(ReadAsXml(cursor, 0, size)); whole.size() <= most_bytes) return whole;
    }
    if (most_bytes <= gap.size()) return "";
    const std::uint64_t half = (most_bytes - gap.size()) / 2;
    const std::string start = TRY(ReadAsXml(cursor, 0, std::min(half, size)));
    const std::string end = TRY(ReadAsXml(cursor, size - std::min(half, size), size));
    return fmt::format("{}{}{}", StartOfXml(start, half), gap, EndOfXml(end, half));
  }
};

// A list's tests have their text among their files, and its root has that of the shared boot.
std::vector<CaseText> TextsOf(const Manifest& manifest, const TestCase& test) {
  const RunRecord& record = manifest.record;
  std::vector<CaseText> texts;
  for (const auto& [tag, stream, file] : {std::tuple("system-out", abi::Stream::kStdout, record.stdout_text),
                                          std::tuple("system-err", abi::Stream::kStderr, record.stderr_text)}) {
    CaseText text = {tag, file};
    if (manifest.spec.job.tests && (test.failure || (test.error && !test.task.is_root()))) {
      const auto saved = record.files.find(fmt::format("{}/{}", test.name, LogOf(stream)));
      if (!test.task.is_root()) text.file = saved == record.files.end() ? FileRef() : saved->second;
      text.stretches = {{.end = text.file.size}};
    }
    std::ranges::copy_if(test.text, std::back_inserter(text.stretches),
                         [&](const Stretch& stretch) { return stretch.stream == stream; });
    for (const Stretch& stretch : text.stretches) text.size += stretch.end - stretch.begin;
    if (text.size > 0) texts.push_back(std::move(text));
  }
  return texts;
}

// The schema gives a case no properties, so these are in its text.
std::string NotesOn(const TestCase& test) {
  std::string notes;
  if (test.seed) notes += fmt::format("seed: {}\n", *test.seed);
  if (test.novelty != Novelty::kUnknown) notes += fmt::format("new: {}\n", test.is_new());
  if (!test.new_error.empty()) notes += fmt::format("new_error: {}\n", test.new_error);
  for (std::size_t i = 1; i < test.findings.size(); ++i) {
    const Finding& finding = test.findings[i];
    if (!finding.text.empty()) notes += fmt::format("{}: {}\n", finding.waiver ? "waived" : "also", finding.Sentence());
  }
  if (!test.unneeded_waiver.empty()) notes += fmt::format("unneeded_waiver: {}\n", test.unneeded_waiver);
  return XmlText(notes);
}

// All of a case up to its text. `shorten` is given each form of a reason.
std::string StartOfCase(const JunitSuite& suite, const TestCase& test, const Signatures& signatures,
                        const std::function<std::string(const std::string&)>& shorten) {
  std::string xml =
      fmt::format("    <testcase classname=\"{}\" name=\"{}\"{}>\n", NameOf(suite), XmlAttribute(test.label()),
                  test.cpu_time ? fmt::format(" time=\"{:.3f}\"", Seconds(*test.cpu_time).count()) : "");
  const std::string notes = NotesOn(test);
  if (test.is_green()) return notes.empty() ? xml : fmt::format("{}      <system-out>{}</system-out>\n", xml, notes);
  const auto add = [&](std::string_view tag, const std::string& message, const std::string& type,
                       const std::string& reason) {
    xml += fmt::format("      <{0} message=\"{1}\"{2}>{3}\n{4}to look: tine debug {5}</{0}>\n", tag,
                       shorten(XmlAttribute(message)),
                       type.empty() ? "" : fmt::format(" type=\"{}\"", shorten(XmlAttribute(type))),
                       shorten(XmlText(reason)), notes, XmlText(WhereIs(suite, test)));
  };
  if (test.waived) add("skipped", "waived: " + test.waived->reason, "", test.waived->failure);
  if (test.failure) add("failure", *test.failure, signatures.Of(FirstErrorOf(test)), *test.failure);
  if (test.error) add("error", *test.error, "", *test.error);
  return xml;
}

constexpr std::string_view kEndOfCase = "    </testcase>\n";

auto CuttingAt(std::uint64_t most_bytes) {
  return [most_bytes](const std::string& xml) { return std::string(StartOfXml(xml, most_bytes)); };
}

std::string StartOfSuite(const JunitSuite& suite) {
  const auto& [manifest, name, cases, cluster_flag] = suite;
  const RunRecord& record = manifest.record;
  const auto waived = std::ranges::count(cases, TestVerdict::kWaived, &TestCase::verdict);
  std::string xml = fmt::format(
      "  <testsuite name=\"{}\" tests=\"{}\" failures=\"{}\" errors=\"{}\"{} time=\"{:.3f}\">\n    <properties>\n",
      NameOf(suite), cases.size(),
      std::ranges::count_if(cases, [](const TestCase& test) { return test.failure.has_value(); }),
      std::ranges::count_if(cases, [](const TestCase& test) { return test.error.has_value(); }),
      waived == 0 ? "" : fmt::format(" skipped=\"{}\"", waived), Seconds(record.stats.wall_time).count());
  const std::pair<std::string_view, std::string> properties[] = {{"run", ToString(manifest.id)},
                                                                 {"seed", std::to_string(manifest.spec.job.seed)},
                                                                 {"status", std::string(ToString(record.status))},
                                                                 {"reason", record.reason},
                                                                 {"night", manifest.spec.night},
                                                                 {"labels", DescribeLabels(manifest.spec.labels)}};
  for (const auto& [key, value] : properties) {
    if (value.empty()) continue;
    xml += fmt::format("      <property name=\"{}\" value=\"{}\" />\n", key,
                       StartOfXml(XmlAttribute(value), kMostPropertyBytes));
  }
  return xml + "    </properties>\n";
}

// The cases for which there is no room, by their elements: "failure", or "" for those that passed.
using LeftOut = std::map<std::string_view, std::uint64_t>;

std::string_view ElementOf(const TestCase& test) {
  return test.failure ? "failure" : test.error ? "error" : test.waived ? "skipped" : "";
}

std::string EndOfSuite(const JunitSuite& suite, const LeftOut& left_out) {
  const std::string why = XmlAttribute(fmt::format("there is no room for them here; to see all: tine tests {}{}",
                                                   ToString(suite.manifest.id), suite.cluster_flag));
  std::string xml;
  for (const auto& [element, count] : left_out) {
    xml += fmt::format("    <testcase classname=\"{}\" name=\"{} more ({})\">\n", NameOf(suite), count,
                       element.empty() ? "passed" : element);
    xml += element.empty() ? fmt::format("      <system-out>{}</system-out>\n", why)
                           : fmt::format("      <{0} message=\"{1}\">{1}</{0}>\n", element, why);
    xml += kEndOfCase;
  }
  return xml + "  </testsuite>\n";
}

Signatures SignaturesOf(const TestCases& cases) {
  Signatures signatures;
  AddFirstErrors(cases, signatures);
  return signatures;
}

// Gives as much as there is.
std::uint64_t Take(std::uint64_t wanted_bytes, std::uint64_t& room_bytes) {
  const std::uint64_t taken = std::min(wanted_bytes, room_bytes);
  room_bytes -= taken;
  return taken;
}

}  // namespace

void JunitReport::Measure(const JunitSuite& suite) {
  const Signatures signatures = SignaturesOf(suite.cases);
  const auto measure_reason = [&](const std::string& xml) {
    const std::string_view start = StartOfXml(xml, kLeastReasonBytes);
    if (xml.size() > start.size()) rests_of_reasons_.Add(xml.size() - start.size());
    return std::string(start);
  };
  LeftOut all;
  for (const TestCase& test : suite.cases) {
    ++all[ElementOf(test)];
    Room& room = RoomFor(test);
    room.case_bytes += StartOfCase(suite, test, signatures, measure_reason).size() + kEndOfCase.size();
    for (const CaseText& text : TextsOf(suite.manifest, test)) room.texts.Add(text.wanted_bytes());
  }
  suite_bytes_ += StartOfSuite(suite).size() + EndOfSuite(suite, all).size();
}

void JunitReport::Begin(std::ostream& xml) {
  std::uint64_t room_bytes = kMostBytes;
  Take(suite_bytes_, room_bytes);
  others_.case_bytes = Take(others_.case_bytes, room_bytes);
  passed_.case_bytes = Take(passed_.case_bytes, room_bytes);
  rests_of_reasons_.Settle(room_bytes);
  spare_bytes_ = Take(room_bytes / 16, room_bytes);
  others_.texts.Settle(room_bytes);
  passed_.texts.Settle(room_bytes);
  spare_bytes_ += room_bytes;
  xml << kJunitStart;
}

Result<> JunitReport::Write(const JunitSuite& suite, BlobSource& blobs, std::ostream& xml) {
  const Signatures signatures = SignaturesOf(suite.cases);
  const auto shorten = [&](const std::string& reason) {
    const std::uint64_t rest_bytes = std::min<std::uint64_t>(rests_of_reasons_.most_bytes(), reason.size());
    return std::string(StartOfXml(reason, StartOfXml(reason, kLeastReasonBytes).size() + rest_bytes));
  };
  xml << StartOfSuite(suite);
  LeftOut left_out;
  std::map<std::string_view, FileCursor> cursors;
  for (const TestCase& test : suite.cases) {
    const std::uint64_t bytes =
        StartOfCase(suite, test, signatures, CuttingAt(kLeastReasonBytes)).size() + kEndOfCase.size();
    if (Take(bytes, RoomFor(test).case_bytes) < bytes) {
      ++left_out[ElementOf(test)];
      continue;
    }
    xml << StartOfCase(suite, test, signatures, shorten);
    for (const CaseText& text : TextsOf(suite.manifest, test)) {
      const std::string gap =
          XmlText(fmt::format("\n[the middle is left out; to see all: tine logs {}]\n", WhereIs(suite, test)));
      const std::uint64_t share_bytes = std::min(RoomFor(test).texts.most_bytes(), kMostTextBytes);
      spare_bytes_ += std::min(share_bytes, text.wanted_bytes());
      const std::uint64_t most_bytes = std::min(share_bytes, spare_bytes_);
      if (most_bytes <= kBytesAroundText) continue;
      // Forked tests share their files, and so each stream's cursor.
      if (suite.manifest.spec.job.tests) cursors.clear();
      FileCursor& cursor = cursors.try_emplace(text.tag, blobs, text.file).first->second;
      const std::string shown = TRY(text.Read(cursor, most_bytes - kBytesAroundText, gap));
      if (shown.empty()) continue;
      xml << "      <" << text.tag << '>' << shown << "</" << text.tag << ">\n";
      spare_bytes_ -= shown.size() + kBytesAroundText;
    }
    xml << kEndOfCase;
  }
  xml << EndOfSuite(suite, left_out);
  return {};
}

void JunitReport::End(std::ostream& xml) { xml << "</testsuites>\n"; }

}  // namespace tine
