#pragma once

#include "base/process.h"

namespace tine {

// A file in our memory, which gdb can open for as long as this lives.
class FileForGdb {
 public:
  static Result<FileForGdb> Holding(ByteView bytes);
  std::string path() const;

 private:
  explicit FileForGdb(Fd file) : file_(std::move(file)) {}

  Fd file_;
};

// The user's gdb, on our terminal. It gets its set-up (gdb_setup.py) from a file in our memory.
// While it lives, Ctrl-C is left to it.
class GdbProcess {
 public:
  struct Setup {
    std::string_view function;  // Of gdb_setup.py. It is given what to connect to, and then `words`.
    std::vector<std::string> words;
  };

  // After that, gdb obeys `arguments`.
  static Result<std::unique_ptr<GdbProcess>> Start(const Setup& setup, const std::vector<std::string>& arguments);
  ~GdbProcess();

  // Its connection to us. There is none, or it is closed, if gdb has ended without using it, as with --version.
  Fd TakeSocket() { return std::move(socket_); }
  // Waits for the user to leave it. Whether it exited with 0.
  bool AwaitSuccess() const { return process_->AwaitSuccess(); }
  // Any thread may call this.
  void AskToQuit() const { process_->Signal(SIGTERM); }

 private:
  GdbProcess();

  void (*const on_interrupt_)(int);
  std::optional<FileForGdb> setup_;
  Fd socket_;
  std::optional<Process> process_;
};

}  // namespace tine
