// Moving a command's memory to and from a checkpoint's blobs. See abi::command::Exchange.
#pragma once

#include <sys/types.h>

#include "execute/command/command.h"

namespace tine {

// For a command that is paused.
Result<SavedBlocks> SaveSharedFile(const Fd& shared_file, const SaveBlob& save);
Result<> RestoreSharedFile(const CommandResumption& from, const Fd& shared_file);

// Serves a kernel's kOwnPages and kExchange. Each is false if the kernel has broken the protocol.
class PageExchange {
 public:
  virtual ~PageExchange() = default;
  virtual bool OnOwnPages(const abi::command::Pages& /*pages*/) { return false; }
  // `process` is one of the command's.
  virtual Result<bool> OnExchange(std::uint64_t space, pid_t process) = 0;
};

class PageSaver final : public PageExchange {
 public:
  PageSaver(const Fd& shared_file, const SaveBlob& save) : shared_file_(shared_file), save_(save) {}

  bool OnOwnPages(const abi::command::Pages& pages) override;
  Result<bool> OnExchange(std::uint64_t space, pid_t process) override;

  // Once the kernel has paused again. After an error it has been asked for no more pages.
  Result<std::map<std::uint64_t, SavedBlocks>> Finish() &&;

 private:
  Result<> FindPages(pid_t process);
  Result<> TakeAsked(SavedBlocks& blocks);
  Result<> AskForMore();

  const Fd& shared_file_;
  const SaveBlob& save_;
  std::map<std::uint64_t, SavedBlocks> spaces_;
  Result<> status_;
  // Of the process that is handing its pages over.
  std::vector<abi::command::Pages> ranges_;
  std::vector<std::uint64_t> pages_;
  std::size_t taken_ = 0, asked_ = 0;  // Places in `pages_`.
};

class PageRestorer final : public PageExchange {
 public:
  PageRestorer(const Fd& shared_file, const CommandResumption& from) : shared_file_(shared_file), from_(from) {}

  Result<bool> OnExchange(std::uint64_t space, pid_t process) override;

 private:
  const Fd& shared_file_;
  const CommandResumption& from_;
  std::uint64_t space_ = 0;
  std::uint64_t next_block_ = 0;
};

}  // namespace tine
