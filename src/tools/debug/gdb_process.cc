#include "tools/debug/gdb_process.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <csignal>

#include "base/scratch_folder.h"

extern "C" const std::uint8_t tine_gdb_setup_begin[], tine_gdb_setup_end[];

namespace tine {
namespace {

// A socket in a folder that only this user can enter. The folder goes with this object.
class Rendezvous {
 public:
  // Returns the socket's path. That must be short, so it is not under $TMPDIR.
  Result<std::string> Listen() {
    folder_.emplace(TRY(ScratchFolder::In("/tmp")));
    sockaddr_un address{.sun_family = AF_UNIX};
    (folder_->path() / "socket").native().copy(address.sun_path, sizeof address.sun_path - 1);
    listener_ = Fd(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
        listen(listener_.get(), 1) != 0) {
      return FailWithErrno("cannot make a socket for gdb");
    }
    return address.sun_path;
  }

  Fd Accept(const Process& caller) const {
    pollfd either[] = {{listener_.get(), POLLIN}, {caller.handle().get(), POLLIN}};
    TEMP_FAILURE_RETRY(poll(either, std::size(either), -1));
    return either[0].revents != 0 ? Fd(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)) : Fd();
  }

 private:
  std::optional<ScratchFolder> folder_;
  Fd listener_;
};

Result<Fd> FileHolding(ByteView bytes) {
  Fd file = TRY(Fd::InMemory("tine-debug", bytes.size()));
  TRY(file.WriteAt(0, bytes));
  return file;
}

std::string PathOf(const Fd& file) { return fmt::format("/proc/{}/fd/{}", getpid(), file.get()); }

// The name of a function in gdb_setup.py.
std::string_view WayToUsersCode(const DebugTarget& target, const Pause& first) {
  if (first.why == Pause::Why::kFailure || first.why == Pause::Why::kEnd) return "stay";
  if (first.is_in_test) return "run_into_test";
  if (first.why == Pause::Why::kStart) return target.task.is_root() ? "run_to_main" : "run_to_closure";
  return first.why == Pause::Why::kJoined || first.why == Pause::Why::kEvaluated ? "return_from_join" : "stay_in_join";
}

}  // namespace

GdbProcess::GdbProcess() : on_interrupt_(std::signal(SIGINT, SIG_IGN)) {}
GdbProcess::~GdbProcess() { std::signal(SIGINT, on_interrupt_); }

Result<std::unique_ptr<GdbProcess>> GdbProcess::Start(const Program& program, const DebugTarget& target,
                                                      const Pause& first, const std::vector<std::string>& arguments) {
  std::unique_ptr<GdbProcess> gdb(new GdbProcess);
  gdb->program_ = TRY(FileHolding(program.elf().file));
  gdb->setup_ = TRY(FileHolding({tine_gdb_setup_begin, tine_gdb_setup_end}));
  Rendezvous rendezvous;
  const std::string setup =
      fmt::format("python tine = {{}}; exec(open('{}').read(), tine); tine['begin']('{}', '{}', tine['{}'])",
                  PathOf(gdb->setup_), PathOf(gdb->program_), TRY(rendezvous.Listen()), WayToUsersCode(target, first));

  // The program may be anybody's, so gdb must not run the scripts that it could name.
  Command command{.arguments = {TRY(FindProgram("gdb", "gdb")), "-q", "-iex", "set auto-load python-scripts off",
                                "-iex", "set auto-load gdb-scripts off", "-ex", setup},
                  .die_with_thread = true};
  std::ranges::copy(arguments, std::back_inserter(command.arguments));
  gdb->process_ = TRY(Process::Start(command));
  gdb->socket_ = rendezvous.Accept(*gdb->process_);
  return gdb;
}

}  // namespace tine
