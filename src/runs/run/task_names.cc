#include "runs/run/task_names.h"

#include "data/store/file_cursor.h"

namespace tine {

Result<std::vector<ForkNames>> ReadForkNames(const RunRecord& record, BlobSource& source) {
  std::vector<ForkNames> forks;
  constexpr std::size_t kMostBytesOfOneFork = 128 << 20;  // A task can pass 64 MiB of names at once.
  SequenceReader<ForkNames> reader(source, record.names, "list of tasks' names", kMostBytesOfOneFork);
  while (std::optional<ForkNames> fork = TRY(reader.Next())) forks.push_back(*std::move(fork));
  return forks;
}

Result<std::map<TaskId, std::string>> ReadTaskNames(const RunRecord& record, BlobSource& source) {
  std::map<TaskId, std::string> names;
  for (ForkNames& fork : TRY(ReadForkNames(record, source))) {
    for (std::uint32_t i = 0; i < fork.names.size(); ++i) {
      if (!fork.names[i].empty()) names[fork.parent.Child(fork.first_child + i)] = std::move(fork.names[i]);
    }
  }
  return names;
}

}  // namespace tine
