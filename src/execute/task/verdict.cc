#include "execute/task/verdict.h"

#include "base/glob.h"
#include "execute/task/test_text.h"

namespace tine {
namespace {

class FilesOfTest final : public JudgedFiles {
 public:
  FilesOfTest(OutFiles& files, BlobSource& inputs, const std::function<Result<>()>& meanwhile)
      : files_(files), inputs_(inputs), meanwhile_(meanwhile) {}

  Result<std::optional<std::uint64_t>> Size(const std::string& name) override { return files_.Size(name); }
  Result<Blob> ReadSome(const std::string& name, std::uint64_t offset) override {
    TRY(meanwhile_());
    return files_.ReadSome(name, offset);
  }
  Result<std::vector<std::string>> Names() override { return files_.Names(); }
  Result<FileRef> Seal(const std::string& name) override { return files_.Seal(name); }
  BlobSource& inputs() override { return inputs_; }

 private:
  OutFiles& files_;
  BlobSource& inputs_;
  const std::function<Result<>()>& meanwhile_;
};

// Whether the log still begins with those bytes, and was not just written again with the same.
Result<bool> BeginsAsBefore(const std::string& log, const TestLogs::Earlier& earlier, JudgedFiles& files) {
  const FileRef& old = earlier.file.contents;
  const std::uint64_t size = TRY(files.Size(log)).value_or(0);
  if (size < old.size || (size == old.size && earlier.was_written_since)) return false;
  const FileReader reader(files.inputs(), old, earlier.file.maker);
  for (std::uint64_t offset = 0; offset < old.size; offset += kChunkBytes) {
    const Blob was = TRY(reader.Chunk(offset / kChunkBytes));
    if (!AsText(TRY(files.ReadSome(log, offset)).bytes()).starts_with(AsText(was.bytes()))) return false;
  }
  return true;
}

}  // namespace

Result<> TestLogs::Find(OutFiles& files) {
  for (const std::string& log : named) {
    if (log == kStdoutLog || log == kStderrLog || TRY(files.Size(log))) {
      found.push_back(log);
      continue;
    }
    const std::size_t before = found.size();
    for (std::string& name : TRY(files.Names())) {
      if (!name.starts_with('/') && MatchesGlob(log, name)) found.push_back(std::move(name));
    }
    if (found.size() == before) unwritten.push_back(log);
  }
  return {};
}

void TestLogs::FollowMove(const std::string& from, const std::string& to) {
  for (std::string& name : found) {
    if (name == from || name.starts_with(from + "/")) name.replace(0, from.size(), to);
  }
}

Result<Judgement> JudgeTest(JudgedPart part, const TestSetup& setup, const TestLogs& logs, std::uint64_t rules_version,
                            OutFiles& files, BlobSource& inputs, const std::function<Result<>()>& meanwhile) {
  part.is_command = setup.command.has_value();
  part.pass = setup.pass;
  part.fail = setup.fail;
  part.excuse = setup.excuse;
  part.expect = setup.expect;
  // A test may have sent its text to a file of just that name.
  for (const std::string log : {kStdoutLog, kStderrLog})
    part.logs.insert(part.logs.end(), {log, log + TestText::kOwnSuffix});
  part.logs.insert(part.logs.end(), logs.found.begin(), logs.found.end());
  part.unwritten_logs = logs.unwritten;
  part.lines_before = logs.lines_before;
  FilesOfTest judged(files, inputs, meanwhile);
  for (const std::string& log : logs.found) {
    std::uint64_t old_bytes = logs.given_bytes.contains(log) ? logs.given_bytes.at(log) : 0;
    std::vector<TestLogs::Earlier> earliers;
    if (logs.of_before.contains(log)) earliers.push_back(logs.of_before.at(log));
    if (const FileRef* const kept = logs.find_kept(log)) earliers.push_back({.file = {.contents = *kept}});
    for (const TestLogs::Earlier& earlier : earliers) {
      if (TRY(BeginsAsBefore(log, earlier, judged))) old_bytes = std::max(old_bytes, earlier.file.contents.size);
    }
    if (old_bytes > 0) part.old_bytes[log] = old_bytes;
  }
  return Judge(part, rules_version, judged);
}

}  // namespace tine
