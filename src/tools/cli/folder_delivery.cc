#include "tools/cli/folder_delivery.h"

#include <fcntl.h>
#include <unistd.h>

#include <ranges>

#include "runs/run/run_id.h"
#include "tools/cli/folder_plan.h"
#include "tools/cli/user_file.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using abi::user_folder::Change;
using enum Change::Kind;

// An append of up to this many bytes is one write, so no other process's can come into the middle of it.
constexpr std::uint64_t kBytesPerWrite = 16 << 20;

// A folder's default ACL takes the place of the umask, and so that is left to the kernel where it can be.
mode_t ModeToAskFor(const Change& made, mode_t umask) {
  return made.mode == (made.asked_mode & ~umask) ? made.asked_mode : made.mode;
}

Result<> WriteAll(const Fd& file, const fs::path& path, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t count = write(file.get(), bytes.data(), bytes.size());
    if (count < 0 && errno != EINTR) return FailWithErrno("cannot write " + path.native());
    bytes = bytes.subspan(std::max<ssize_t>(count, 0));
  }
  return {};
}

// In place, so that its other names and whoever has it open see the change.
Result<> Write(const FolderPlan::Step& step, BlobSource& blobs, mode_t umask) {
  const bool appends = step.how == Change::How::kAppend;
  const auto failure = [&] { return FailWithErrno("cannot write " + step.path.native()); };
  const Fd file(open(step.path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC | (appends ? O_APPEND : 0),
                     ModeToAskFor(step, umask)));
  if (!file) return failure();
  if (step.output == nullptr) return {};
  const std::uint64_t size_bytes = step.output->contents.size;
  // Neither a full disk nor a kill may leave it half old and half new.
  const auto has_room = [&] {
    return size_bytes == 0 || fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(size_bytes)) == 0 ||
           (errno != ENOSPC && errno != EDQUOT);
  };
  if (!appends && !step.is_new) {
    if (!has_room()) return failure();
    if (step.how != Change::How::kUpdate && (ftruncate(file.get(), 0) != 0 || !has_room())) return failure();
  }
  const FileReader contents(blobs, step.output->contents, step.output->origin);
  for (std::uint64_t offset = appends ? step.kept_bytes : 0; offset < size_bytes; offset += kBytesPerWrite) {
    TRY(WriteAll(file, step.path, TRY(contents.ReadRange(offset, std::min(kBytesPerWrite, size_bytes - offset)))));
  }
  if (!appends && ftruncate(file.get(), static_cast<off_t>(size_bytes)) != 0) return failure();
  return {};
}

Result<> Take(const FolderPlan::Step& step, BlobSource& blobs, mode_t umask) {
  const char* const path = step.path.c_str();
  const auto outcome = [&](bool is_done, std::string_view verb) {
    return is_done ? Result<>() : FailWithErrno(fmt::format("cannot {} {}", verb, path));
  };
  switch (step.kind) {
    case kWrite:
      return Write(step, blobs, umask);
    case kMakeFolder:
      return outcome(mkdir(path, ModeToAskFor(step, umask) | S_IRWXU) == 0 || errno == EEXIST, "make");
    case kMakeLink:
      return outcome(symlink(step.other.c_str(), path) == 0, "make");
    case kRemove:
    case kRemoveForChild:
      return outcome(std::remove(path) == 0 || errno == ENOENT, "remove");
    case kRename:
      return outcome(std::rename(path, step.other.c_str()) == 0, "rename");
    case kSetMode:
      return outcome(chmod(path, step.mode) == 0, "change the mode of");
    case kAmend:
    case kDispute:
      break;
  }
  std::unreachable();
}

Result<> Carry(const FolderPlan& plan, BlobSource& blobs, Mirrors& mirrors, mode_t umask, Console& console) {
  const auto frees_name = [](const FolderPlan::Step& step) {
    return step.kind == kRemove || step.kind == kRemoveForChild || step.kind == kRename;
  };
  std::size_t names_to_free = std::ranges::count_if(plan.steps, frees_name);
  // New files that no later step moves are written together, which is quicker.
  std::vector<Output> together;
  const auto write_those = [&] {
    return together.empty() ? Result<>() : WriteOutputs(".", std::exchange(together, {}), blobs, console, {}, &mirrors);
  };
  std::vector<fs::path> changed;
  for (const FolderPlan::Step& step : plan.steps) {
    if (names_to_free == 0 && step.output != nullptr && step.is_new && step.how != Change::How::kAppend &&
        step.path.is_relative() && step.asked_mode == DEFFILEMODE && step.mode == (DEFFILEMODE & ~umask)) {
      together.push_back(*step.output);
      continue;
    }
    if (!step.is_new) TRY(write_those());  // One may be a copy of the file that this changes.
    TRY(Take(step, blobs, umask));
    if (frees_name(step)) --names_to_free;
    changed.push_back("." / step.path);
    if (step.kind == kRename) changed.push_back("." / step.other);
  }
  TRY(write_those());
  return changed.empty() ? Result<>() : SyncUserFiles(changed, ".");
}

Result<FolderPlan> Plan(const Manifest& manifest, std::span<const Output> outputs, BlobSource& blobs,
                        const UserFolder& folder) {
  FolderChanges changes;
  if (folder.has_changes()) changes = TRY(FolderChanges::Read(TRY(GivenLog::Load(blobs, manifest.input_log)), folder));
  return FolderPlan::For(changes, outputs, !IsAnswer(manifest.record.status), folder);
}

}  // namespace

Result<> DeliverToUserFolder(const Manifest& manifest, BlobSource& blobs, Mirrors& mirrors, const UserFolder& folder,
                             Console& console) {
  const std::string remedy = fmt::format("`tine wait {} --out FOLDER` fetches the run's files", ToString(manifest.id));
  const std::vector<Output> outputs = ChooseOutputs(manifest.record, {});
  const Result<FolderPlan> plan = Plan(manifest, outputs, blobs, folder);
  if (!plan) return Fail(ErrorKind::kUnavailable, "{}, so nothing here was changed; {}", plan.error().message, remedy);
  if (const Result<> done = Carry(*plan, blobs, mirrors, folder.umask(), console); !done) {
    return Fail(ErrorKind::kUnavailable, "{}; the program's later changes were not made; {}", done.error().message,
                remedy);
  }
  for (const fs::path& path : plan->undone) {
    console.Say(
        fmt::format("tine: {} is left as it was, since the run was cut short; {}", OneLine(path.native()), remedy));
  }
  return {};
}

}  // namespace tine
