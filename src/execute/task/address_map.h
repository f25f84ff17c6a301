#pragma once

#include <set>
#include <string>
#include <vector>

#include "abi/calls.h"
#include "execute/program/program.h"
#include "execute/task/test_list.h"

namespace tine {

// What lies at each address of a run's tasks. It depends on the job, and the task's test, depth and stack's size alone,
// so a wild access does the same whatever happens to be mapped.
class AddressMap {
 public:
  enum class Kind : std::uint8_t {
    kNothing,
    kConstant,   // The program's code and read-only data.
    kInput,      // Read-only.
    kWorkspace,  // Writable, and part of snapshots.
  };
  struct Input {
    std::string name;
    Range bytes;
    FileRef file;
  };

  // Both must outlive it.
  static Result<AddressMap> Create(const Program& program, const JobSpec& job);

  // Puts a test's files after the job's inputs, in place of the last test's. Each set covers the names before it, and
  // must outlive this. Returns the addresses whose contents have gone.
  Result<Range> ShowTestFiles(std::span<const FileSet* const> sets);

  Kind KindOf(BlockIndex block, std::size_t depth) const;
  bool IsWritable(Range range, std::size_t depth) const;
  const Segment* SegmentAt(Address address) const;
  const Input* InputAt(BlockIndex block) const;
  const Input* FindInput(std::string_view name) const;
  abi::LookUp::Found LookUpInput(const std::string& name) const;
  void ListInputs(const std::string& folder, std::set<std::string>& names) const;
  const std::vector<Input>& inputs() const { return inputs_; }
  std::uint64_t stack_bytes() const { return stack_bytes_; }
  void set_stack_bytes(std::uint64_t size_bytes) { stack_bytes_ = size_bytes; }

  // For the report of a conflict between `task` and its parent or a sibling.
  Symbol SymbolAt(Address address, const TaskId& task) const;
  // Why a task fails when it makes an access that KindOf forbids.
  std::string DescribeBadAccess(Address address, Address instruction, std::size_t depth) const;

 private:
  struct Layer {
    const FileSet* files;
    std::size_t first;  // In `inputs_`.
  };

  explicit AddressMap(const Program& program) : program_(&program) {}

  Result<> AddLayer(const FileSet& files);
  Address EndOfInputs() const;

  const Program* program_;
  std::uint64_t stack_bytes_ = abi::kStackBytes;
  std::vector<Input> inputs_;  // By address, and within a layer by name.
  std::vector<Layer> layers_;  // The job's inputs are the first.
};

}  // namespace tine
