#pragma once

#include "execute/task/guest_memory.h"
#include "execute/task/out_files.h"

namespace tine {

class TestPart;

// Serves a task's calls about its inputs, outputs and scratch files. abi/calls.h describes each.
class FileCalls {
 public:
  FileCalls(const GuestMemory& guest, const AddressMap& map, OutFiles& files, TaskHost& host)
      : guest_(guest), map_(map), files_(files), host_(host) {}

  Result<std::uint64_t> FindInput(Address arguments);
  Result<std::vector<std::string>> ListFiles(abi::Folder folder);
  Result<std::uint64_t> LookUp(const abi::LookUp& wanted, const TestPart& test);
  Result<std::vector<std::string>> ListFolder(const abi::LookUp& wanted);
  // For any call that takes a FileAccess.
  Result<std::uint64_t> Access(abi::Call call, const abi::FileAccess& access);

 private:
  Result<std::uint64_t> Read(const std::string& name, std::uint64_t offset, abi::Buffer into);

  const GuestMemory& guest_;
  const AddressMap& map_;
  OutFiles& files_;
  TaskHost& host_;
};

}  // namespace tine
