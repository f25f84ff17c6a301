#include "execute/task/step_record.h"

#include <ranges>
#include <set>

namespace tine {
namespace {

constexpr const char* kRecordFile = "/before/record";
constexpr const char* kSeedFile = "/before/has-seed";

std::string ScratchFileOf(std::size_t number) { return fmt::format("/before/{}", number); }

std::set<FileRef> ContentsOf(const StepRecord& record) {
  std::set<FileRef> contents = {record.stdout_text, record.stderr_text};
  for (const FileRef& file : record.files | std::views::values) contents.insert(file);
  std::erase_if(contents, [](const FileRef& file) { return file.size == 0; });
  return contents;
}

// A checkpoint has only the chunks of a file. Sealing makes its index again.
Result<> SealContents(const StepRecord& before, OutFiles& test) {
  for (std::size_t number = 0; const FileRef& contents : ContentsOf(before)) {
    const std::string name = ScratchFileOf(number++);
    if (TRY(test.Size(name)) && TRY(test.Seal(name)) == contents) continue;
    return Fail(ErrorKind::kAbort, "a bench has written over Tine's copy of what its `before` made");
  }
  return {};
}

}  // namespace

Result<StepRecord> DecodeStepRecord(ByteView bytes) { return Decode<StepRecord>(bytes, "record of a test's `before`"); }

Result<> CopyInto(OutFiles& files, const std::string& name, const OutputFile& from, BlobSource& blobs) {
  DraftFile* file = TRY(files.Make(name, from.contents.size, /*kept_bytes=*/0));
  TRY(file->Resize(0));
  TRY(FileReader(blobs, from.contents, from.maker).ForEachChunk([&](ByteView chunk) {
    return file->Write(file->size(), chunk);
  }));
  return file->Flush();
}

Result<> SaveBefore(const StepRecord& before, OutFiles& test, BlobSource& blobs, const TaskId& origin) {
  for (std::size_t number = 0; const FileRef& contents : ContentsOf(before)) {
    TRY(CopyInto(test, ScratchFileOf(number++), {origin, contents}, blobs));
  }
  TRY(SealContents(before, test));
  if (before.has_seed) TRY(test.AddText(kSeedFile, {}));
  return test.AddText(kRecordFile, Encode(before));
}

Result<std::optional<StepRecord>> LoadBefore(OutFiles& test, TaskBlobs& blobs) {
  if (!TRY(test.Size(kRecordFile))) return std::nullopt;
  StepRecord before =
      TRY(DecodeStepRecord(TRY(FileReader(blobs, TRY(test.Seal(kRecordFile)), blobs.task()).ReadAll())));
  TRY(SealContents(before, test));
  return before;
}

Result<bool> BeforeHadSeed(OutFiles& test) { return TRY(test.Size(kSeedFile)).has_value(); }

Result<> KeepBefore(const StepRecord& before, const std::string& test, std::map<std::string, OutputFile>& outputs,
                    TaskBlobs& blobs) {
  std::set<FileRef> lacking = ContentsOf(before);
  for (const OutputFile& output : outputs | std::views::values) lacking.erase(output.contents);
  const std::string record = NameOfBeforeRecord(test);
  for (std::size_t number = 0; const FileRef& contents : lacking) {
    outputs[fmt::format("{}.{}", record, number++)] = {blobs.task(), contents};
  }
  outputs[record] = {blobs.task(), TRY(WriteFile(blobs, Encode(before)))};
  return {};
}

}  // namespace tine
