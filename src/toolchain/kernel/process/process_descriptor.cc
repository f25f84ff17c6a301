#include "toolchain/kernel/process/process_descriptor.h"

#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/signals.h"

namespace tine::kernel {
namespace {

class ProcessFile : public File {
 public:
  ProcessFile(std::shared_ptr<Process> named, int flags)
      : File("anon_inode:[pidfd]", O_RDWR | flags), process(std::move(named)) {}

  Kind kind() const override { return Kind::kProcess; }
  std::uint32_t Events() const override { return process->has_ended() ? POLLIN : 0; }
  std::uint64_t Wakeups(std::uint32_t /*events*/) const override { return process->has_ended() ? 1 : 0; }

  const std::shared_ptr<Process> process;
};

CallResult PidfdOpen(int id, int flags) {
  if (id <= 0 || (flags & ~O_NONBLOCK) != 0) return Error(EINVAL);
  if (TRY(FindProcess(id))->id != id) return Error(EINVAL);
  return InstallDescriptorOf(AllProcesses()[id], flags);
}

// Its folder in /proc does as well as its descriptor.
Result<Process*> ProcessToSignal(int descriptor) {
  constexpr std::string_view kFolder = "/proc/";
  const std::string path = TRY(FileOf(descriptor))->inode()->Path();
  const std::optional<int> id = path.starts_with(kFolder) ? ParseDecimal(path.substr(kFolder.size())) : std::nullopt;
  return id ? FindProcess(*id) : ProcessOfDescriptor(descriptor);
}

CallResult PidfdSendSignal(int descriptor, int signal, User<siginfo_t> given, unsigned flags) {
  if (flags != 0) return Error(EINVAL);
  Process& process = *TRY(ProcessToSignal(descriptor));
  const siginfo_t info = given ? TRY(given.Load()) : SignalFrom(ThisProcess(), signal, SI_USER);
  if (signal < 0 || signal > kLastSignal || info.si_signo != signal) return Error(EINVAL);
  if (!AllProcesses().contains(process.id)) return Error(ESRCH);
  return SendSignal(process, info) ? CallResult(0) : Error(EAGAIN);
}

CallResult PidfdGetfd(int descriptor, int wanted, unsigned flags) {
  if (flags != 0) return Error(EINVAL);
  Process& process = *TRY(ProcessOfDescriptor(descriptor));
  if (process.has_ended()) return Error(ESRCH);
  return Install(TRY(process.descriptors.Find(wanted))->file, O_CLOEXEC);
}

}  // namespace

CallResult InstallDescriptorOf(std::shared_ptr<Process> process, int flags) {
  return Install(std::make_shared<ProcessFile>(std::move(process), flags), O_CLOEXEC);
}

Result<Process*> ProcessOfDescriptor(int descriptor) {
  const FilePointer file = TRY(FileOf(descriptor));
  if (file->kind() != File::Kind::kProcess) return Error(EBADF);
  return static_cast<ProcessFile&>(*file).process.get();
}

void AddProcessDescriptorCalls(CallTable& table) {
  table.Add<PidfdOpen>(SYS_pidfd_open);
  table.Add<PidfdSendSignal>(SYS_pidfd_send_signal);
  table.Add<PidfdGetfd>(SYS_pidfd_getfd);
}

}  // namespace tine::kernel
