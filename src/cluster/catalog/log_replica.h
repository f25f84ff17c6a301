#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/catalog/log_stream.h"

namespace tine {

// Where a node keeps its copies of logs.
class LogDisk {
 public:
  virtual ~LogDisk() = default;
  // Synced when it returns. At offset 0 it makes the log, and fails if that exists. kAbort if the disk is full.
  virtual Result<> Write(const LogName& name, std::uint64_t offset, ByteView bytes) = 0;
  // Fewer bytes at the log's end. kNotFound if there is no such log.
  virtual Result<Bytes> Read(const LogName& name, std::uint64_t offset, std::size_t size) = 0;
  virtual void Remove(const LogName& name) = 0;
  virtual std::vector<LogName> List() = 0;
};

// One page of a SealedCopy.
struct SealedPage {
  static constexpr std::size_t kBytes = 4 << 20;  // The last page is shorter.
  std::optional<Bytes> bytes;
  bool unbroken = false;
  TINE_FIELDS(bytes, unbroken)
};

// A node's side of the logs that it replicates. Only the process that made a log extends it, so a restart seals every
// log, and a seal needs no record on a disk that might be rolled back. Not thread-safe.
class LogReplica {
 public:
  explicit LogReplica(LogDisk& disk) : disk_(disk) {}

  // kUnavailable if the log is sealed, or does not end at `offset`. An error of the disk seals it.
  Result<> Extend(const LogName& name, std::uint64_t offset, ByteView bytes);
  // Refuses every later Extend, and reads a page.
  Result<SealedPage> Seal(const LogName& name, std::uint64_t offset);
  void Remove(const LogName& name);
  std::vector<LogName> List() { return disk_.List(); }

  // Those that may still be extended, with their sizes.
  std::map<LogName, std::uint64_t> ListOpen() const;
  // Checks some frames of an open log, from the one at `offset`, and returns how many bytes they have; 0 if there are
  // no more. After an error the log is sealed.
  Result<std::uint64_t> Scrub(const LogName& name, std::uint64_t offset);

 private:
  struct Written {
    std::uint64_t size = 0;
    bool sealed = false;
  };

  LogDisk& disk_;
  std::map<LogName, Written> written_;  // By this process.
};

}  // namespace tine
