// The user's current folder, which shows under /out as inputs do if the program was started directly. Each look and
// each read is a logged value, and so is each change. The host's folder stays as it is until the run has ended, so this
// remembers which of its files each path now names. See abi/user_folder.h. In any other job these find and do nothing.
#pragma once

#include "abi/user_folder.h"
#include "toolchain/guest/linux/file_tree.h"

namespace tine::guest {

bool IsStdoutUsersTerminal();
std::optional<mode_t> UsersUmask();

// All but folders and links are of FileKind::kInput. Its `input` has its size, but is no memory.
File FindUsersFile(const PrivateString& path);
inline bool IsUsersFile(const File& file) { return file.input.begin >= abi::kMemoryLimit; }
// For a folder, or another task's output, that is known to be there. `type` is as in st_mode. Asks only once.
void LookAtUsersFile(const PrivateString& path, mode_t type);
// What was last seen there. These do not ask, and give zeros, or nothing, if the file is not the user's.
abi::user_folder::Entry UsersEntryAt(std::string_view path);
std::string_view UsersLinkAt(std::string_view path);
// The one that the task has given it, by any of its names.
std::optional<mode_t> NewModeOfUsersFile(std::string_view path);

// Fails the task if the user's file is a pipe, a socket or a device.
void CheckIsOrdinary(const File& file);
// The task's copy of the user's file, if it has opened that for writing by another name. Otherwise `file`.
File FollowHardLink(File file);
// For a child's will, and in its parent.
PrivateVector<char> CopiesOfUsersFiles();
void AdoptCopiesOfUsersFiles(std::span<const char> records);
std::uint64_t ReadUsersFile(const File& file, std::uint64_t offset, std::span<char> bytes);
// The one that had this path before an output took it.
std::uint64_t ReadUsersFileAt(const PrivateString& path, std::uint64_t offset, std::span<char> bytes);
void ListUsersFolder(const PrivateString& path, FolderEntries& entries);

using HowWritten = abi::user_folder::Change::How;

// The program has learnt that nothing has this name, nor any below it. So it does not mean to replace a file there.
// Returns the negative errno.
long NoteSeenFree(const File& missing);
void AdoptSeenFree(const PrivateString& path);
// Nothing is noted while one of these lives: the library looks, but the program does not learn the answer.
class BlindLooks {
 public:
  explicit BlindLooks(bool are_blind);
  ~BlindLooks();
  BlindLooks(const BlindLooks&) = delete;
  BlindLooks& operator=(const BlindLooks&) = delete;

 private:
  bool were_blind_;
};
// The task has just made this output: a new one, or a copy of the user's.
void TellOfOutput(const File& file, HowWritten how, std::optional<mode_t> asked_mode = {});
// For each later change to it but an append.
void TellOfWrite(std::string_view path, HowWritten how);
// Before an output is removed. The user's file may have other names, which would lack them.
void TellOfLostAppends(const File& file);
void TellOfFolder(const File& folder, std::optional<mode_t> asked_mode = {});
void TellOfLink(const PrivateString& path);
void TellOfMode(const File& file, mode_t mode);
// The task has moved a file, or a folder with all that is in it. Unless the user's host can do the same, that is told
// as a removal.
bool CanHostRename(std::string_view from, std::string_view to);
using ChangeKind = abi::user_folder::Change::Kind;
void TellOfMove(const PrivateString& from, const PrivateString& to, ChangeKind removal = ChangeKind::kRemove);
// See disputed_names.h.
void TellOfDispute(std::string_view path);
// `question` is kNotFound or kNotMade, and `given` is what the program called the file.
void TellIfOutOfReach(std::string_view question, const File& file, std::string_view given);

}  // namespace tine::guest
