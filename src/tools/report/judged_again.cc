#include "tools/report/judged_again.h"

#include <re2/re2.h>

#include "base/glob.h"
#include "execute/judge/judge.h"

namespace tine {
namespace {

class SavedFiles final : public JudgedFiles {
 public:
  SavedFiles(const RunRecord& record, const std::string& test, BlobSource& blobs) : blobs_(blobs) {
    const std::string folder = test + "/";
    for (auto file = record.files.lower_bound(folder); file != record.files.end(); ++file) {
      if (!file->first.starts_with(folder)) break;
      files_.emplace(file->first.substr(folder.size()), file->second);
    }
  }

  Result<std::optional<std::uint64_t>> Size(const std::string& name) override {
    return files_.contains(name) ? std::optional(files_.at(name).size) : std::nullopt;
  }
  Result<Blob> ReadSome(const std::string& name, std::uint64_t offset) override {
    const Blob chunk = TRY(FileReader(blobs_, files_.at(name)).Chunk(offset / kChunkBytes));
    return Blob(ToBytes(chunk.bytes().subspan(offset % kChunkBytes)));
  }
  Result<std::vector<std::string>> Names() override {
    std::vector<std::string> names;
    names.reserve(files_.size());
    for (const auto& [name, file] : files_) names.push_back(name);
    return names;
  }
  Result<FileRef> Seal(const std::string& name) override { return files_.at(name); }
  BlobSource& inputs() override { return blobs_; }

 private:
  FileSet files_;
  BlobSource& blobs_;
};

// Those rules worded a reason as the ending, with the first error or the last words; or, after an exit with 0, as just
// what was wrong.
std::optional<std::string> EndingIn(const std::string& reason) {
  static const LazyRE2 kWithCause = {.pattern_ = R"((.*?)(?:, for |, after: ).*((?s:.*?))(?:\nat .*)?)",
                                     .options_ = RE2::Latin1};
  static const LazyRE2 kOfText = {
      .pattern_ = R"(\nat .*:\d+$|^no line matches pass|^it did not write |^\S+ differs at line )",
      .options_ = RE2::Latin1};
  static const LazyRE2 kBelowError = {.pattern_ = R"(.*\n(.{121,}(?s:.*))\nat .*:\d+)", .options_ = RE2::Latin1};
  std::string ending;
  std::string rest;
  if (RE2::FullMatch(reason, *kBelowError, &ending)) return ending;  // See WithSimulatorError.
  if (RE2::FullMatch(reason, *kWithCause, &ending, &rest)) return ending + rest;
  return RE2::PartialMatch(reason, *kOfText) ? std::nullopt : std::optional(reason);
}

}  // namespace

bool HasOnlyReason(const TestCase& test) {
  const auto is_reason = [](const Finding& finding) { return finding.kind == Finding::Kind::kReason; };
  return (test.failure || test.waived) && std::ranges::all_of(test.findings, is_reason);
}

Result<Findings> SecondJudge::Judge(const TestCase& test) {
  Result<Findings> found = JudgeSaved(test);
  if (found ? !found->empty() : found.error().kind == ErrorKind::kUnavailable) return found;
  return test.findings;
}

Result<Findings> SecondJudge::JudgeSaved(const TestCase& test) {
  if (!manifest_) {
    manifest_ = TRY(service_.Describe(run_));
    if (!manifest_->spec.job.tests) return Findings();
    blobs_ = TRY(service_.OpenBlobs(*manifest_));
    list_ = TRY(ReadTestList(manifest_->spec.job, *blobs_));
  }
  if (test.task.depth() != 1 || test.task.number() >= list_.tests.size()) return Findings();
  const ListedTest& listed = list_.tests[test.task.number()];
  const TestSetup& setup = list_.setups[listed.setup];
  SavedFiles files(manifest_->record, listed.name, *blobs_);
  if (!TRY(files.Size(kStdoutLog))) return Findings();

  const Finding reason = FindingOfReason(test.reason());
  JudgedPart part = {.test = listed.name,
                     .part = reason.part,
                     .is_command = setup.command || reason.part != Finding::Part::kMain,
                     .failure = EndingIn(reason.text),
                     .timed_out = test.timed_out,
                     .pass = setup.pass,
                     .fail = setup.fail,
                     .excuse = setup.excuse,
                     .expect = setup.expect,
                     .logs = {kStdoutLog, kStderrLog},
                     .has_own_evidence = setup.pass || !setup.expect.empty()};
  for (std::string log : setup.logs) {
    RE2::GlobalReplace(&log, R"(\{seed\})", std::to_string(listed.seed));
    for (std::string& name : TRY(files.Names())) {
      const bool is_text = name == kStdoutLog || name == kStderrLog;
      if (!is_text && (name == log || MatchesGlob(log, name))) part.logs.push_back(std::move(name));
    }
  }
  return TRY(tine::Judge(part, kRulesOfFindings, files)).findings;
}

}  // namespace tine
