#include "tools/debug/gdb_process.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <csignal>

#include "base/scratch_folder.h"
#include "tools/debug/gdb_link.h"
#include "tools/debug/installed_gdb.h"

extern "C" const std::uint8_t tine_gdb_setup_begin[], tine_gdb_setup_end[];

namespace tine {
namespace {

constexpr char kNoSocket[] = "cannot make a socket for gdb";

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
      return FailWithErrno(kNoSocket);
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

// For a gdb that cannot connect to a socket: what it is to run instead, with one as its descriptor 3.
constexpr char kRelay[] = "| cat <&3 & cat >&3; kill $! 2>/dev/null";

}  // namespace

Result<FileForGdb> FileForGdb::Holding(ByteView bytes) {
  Fd file = TRY(Fd::InMemory("tine-debug", bytes.size()));
  TRY(file.WriteAt(0, bytes));
  return FileForGdb(std::move(file));
}

std::string FileForGdb::path() const { return fmt::format("/proc/{}/fd/{}", getpid(), file_.get()); }

GdbProcess::GdbProcess() : on_interrupt_(std::signal(SIGINT, SIG_IGN)) {}
GdbProcess::~GdbProcess() { std::signal(SIGINT, on_interrupt_); }

Result<std::unique_ptr<GdbProcess>> GdbProcess::Start(const Setup& setup, const std::vector<std::string>& arguments) {
  const InstalledGdb installed = TRY(InstalledGdb::Find());
  std::unique_ptr<GdbProcess> gdb(new GdbProcess);
  gdb->setup_ = TRY(FileForGdb::Holding({tine_gdb_setup_begin, tine_gdb_setup_end}));
  Rendezvous rendezvous;
  Fd relayed;
  if (!installed.can_connect_to_socket()) {
    int ends[2];
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) return FailWithErrno(kNoSocket);
    gdb->socket_ = Fd(ends[0]);
    relayed = Fd(ends[1]);
  }
  // The words may be a command's, and have any bytes.
  const std::string root = SupportFile("root");
  std::string call = fmt::format(
      "python tine = {{}}; exec(open('{}').read(), tine); tine['root_of_bundle'] = tine['from_hex']('{}'); "
      "tine['{}']('{}'",
      gdb->setup_->path(), ToHex(AsBytes(root)), setup.function, relayed ? kRelay : TRY(rendezvous.Listen()));
  for (const std::string& word : setup.words) call += fmt::format(", tine['from_hex']('{}')", ToHex(AsBytes(word)));

  // The program may be anybody's, so gdb must not run the scripts that it could name.
  Command command{.arguments = {installed.path, "-q", "-iex", "set auto-load python-scripts off", "-iex",
                                "set auto-load gdb-scripts off", "-ex", call + ")"},
                  .die_with_thread = true,
                  .third = relayed.get()};
  std::ranges::copy(arguments, std::back_inserter(command.arguments));
  gdb->process_ = TRY(Process::Start(command));
  if (!relayed) gdb->socket_ = rendezvous.Accept(*gdb->process_);
  return gdb;
}

}  // namespace tine
