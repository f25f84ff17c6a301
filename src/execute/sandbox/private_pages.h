#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "abi/layout.h"
#include "base/fd.h"

namespace tine {

// Asks the kernel which pages a process has copies of its own of. A page of a private mapping that is not among them
// has not been written since it was mapped or dropped.
class PrivatePages {
 public:
  // For a child of this process that can still be dumped, and which may from now on map no more than `most_bytes` as
  // private and writable. Nothing, if this host would not say, or might refuse that much.
  static std::optional<PrivatePages> Of(pid_t pid, std::uint64_t most_bytes);

  // For any such child, which is left as it is. Only the two calls below may be made.
  static std::optional<PrivatePages> OnlyToList(pid_t pid);
  bool can_skip_holes() const { return can_scan_; }
  Result<> FindWithoutMarks(abi::Range range, std::vector<abi::Address>& pages) const;

  // Lifts that limit, if Find can skip what was never touched (Linux 6.7) and the host sets no limit of its own.
  bool AllowAnyBytes();

  // Appends, in order, those of `range` that have a copy, or whose marks have; and perhaps some that were only read.
  // It may miss any if the process has been killed: see Sandbox::FindCopies.
  Result<> Find(abi::Range range, std::vector<abi::Address>& pages) const;

  // From Linux 6.7 on, the kernel can note which pages are written, at a third of the cost of copying them. These take
  // any addresses, those of marks too. A range is watched until it is mapped anew.
  bool can_watch() const { return static_cast<bool>(faults_); }
  bool Watch(abi::Range range) const;
  // Appends all that have been written since ForgetWrites, and perhaps others, with the same caveat as Find.
  Result<> FindWritten(abi::Range range, std::vector<abi::Address>& pages) const;
  Result<> ForgetWrites(abi::Range range) const;

  struct Usage {
    std::uint64_t copy_bytes = 0;  // Those that are resident.
    std::uint64_t page_table_bytes = 0;
  };
  Result<Usage> Measure() const;

 private:
  PrivatePages(pid_t pid, Fd page_map, Fd status)
      : pid_(pid), page_map_(std::move(page_map)), status_(std::move(status)) {}

  Result<> FindByReading(abi::Range range, bool has_marks, std::vector<abi::Address>& pages) const;

  pid_t pid_;
  Fd page_map_;
  Fd status_;
  Fd faults_;
  bool can_scan_ = false;
  std::optional<bool> allows_any_bytes_;
};

}  // namespace tine
