#include "execute/task/file_calls.h"

#include "abi/judged_files.h"
#include "base/glob.h"
#include "execute/task/test_part.h"

namespace tine {
namespace {

bool IsJudged(const std::string& name, const TestPart& test) {
  const auto names_it = [&](const std::string& log) { return log == name || MatchesGlob(log, name); };
  return test.setup().expect.contains(name) || std::ranges::any_of(test.FillInSeed(test.setup().logs), names_it);
}

}  // namespace

Result<std::uint64_t> FileCalls::FindInput(Address arguments) {
  const AddressMap::Input* input =
      map_.FindInput(TRY(guest_.ReadName(TRY(guest_.Read<abi::FindInput>(arguments)).name)));
  if (input == nullptr) return 0;
  TRY(guest_.Write(arguments + offsetof(abi::FindInput, bytes), BytesOf(input->bytes)));
  return 1;
}

Result<std::vector<std::string>> FileCalls::ListFiles(abi::Folder folder) {
  if (folder != abi::Folder::kIn) return files_.Names();
  std::vector<std::string> names;
  for (const AddressMap::Input& input : map_.inputs()) names.push_back(input.name);
  return names;
}

Result<std::uint64_t> FileCalls::LookUp(const abi::LookUp& wanted, const TestPart& test) {
  const std::string name = TRY(guest_.ReadName(wanted.name));
  if (wanted.folder == abi::kJudgedFolder) return IsJudged(name, test) ? abi::LookUp::kFile : abi::LookUp::kNothing;
  return wanted.folder == abi::Folder::kIn ? map_.LookUpInput(name) : TRY(files_.LookUp(name));
}

Result<std::vector<std::string>> FileCalls::ListFolder(const abi::LookUp& wanted) {
  const std::string folder = TRY(guest_.ReadName(wanted.name));
  std::set<std::string> names;
  if (wanted.folder == abi::Folder::kIn) {
    map_.ListInputs(folder, names);
  } else {
    TRY(files_.List(folder, names));
  }
  return std::vector(names.begin(), names.end());
}

Result<std::uint64_t> FileCalls::Access(abi::Call call, const abi::FileAccess& access) {
  const std::string name = TRY(guest_.ReadName(access.name));
  if (call == abi::Call::kFileSize) return TRY(files_.Size(name)).value_or(abi::kNoFile);
  if (call == abi::Call::kNoteTold) return TRY(files_.NoteTold(name, access.offset)) ? 1 : 0;
  if (call == abi::Call::kRemoveFile) return TRY(files_.Remove(name)) ? 1 : 0;
  if (call == abi::Call::kRenameFile) return TRY(files_.Rename(name, TRY(guest_.ReadName(access.data)))) ? 1 : 0;
  if (call == abi::Call::kReadFile) return Read(name, access.offset, access.data);

  std::uint64_t offset = access.offset;
  if (call == abi::Call::kResizeFile) {
    TRY(TRY(files_.Make(name, offset, /*kept_bytes=*/offset))->Resize(offset));
    return 0;
  }
  if (call == abi::Call::kWriteOrAppend && TRY(files_.EndsInherited(name, offset))) {
    TRY(guest_.ForEachPiece(access.data, [&](ByteView piece) { return files_.Append(name, piece); }));
    return access.data.size;
  }
  DraftFile* file = TRY(files_.Make(name, std::max({offset, access.data.size, offset + access.data.size})));
  TRY(guest_.ForEachPiece(
      access.data, [&](ByteView piece) { return file->Write(std::exchange(offset, offset + piece.size()), piece); }));
  return access.data.size;
}

Result<std::uint64_t> FileCalls::Read(const std::string& name, std::uint64_t offset, abi::Buffer into) {
  std::uint64_t done = 0;
  while (done < into.size) {
    TRY(host_.AwaitTurn());
    const Blob some = TRY(files_.ReadSome(name, offset + done));
    if (some.bytes().empty()) break;
    const ByteView piece = some.bytes().first(std::min(some.bytes().size(), into.size - done));
    TRY(guest_.Write(into.address + done, piece));
    done += piece.size();
  }
  return done;
}

}  // namespace tine
