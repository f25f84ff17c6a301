// A Linux command as a test: what it is given, what it needs of its caller, and how it ends. See docs/kernel.md.
#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "abi/calls.h"
#include "abi/command.h"
#include "execute/command/command_state.h"
#include "execute/command/image_memory.h"

namespace tine {

class CommandDebugger;

// Where a command goes on from. Its spec must be as it was then, and so must its LongFiles.
struct CommandResumption {
  CommandState state;
  ReadSavedBlob read;  // It is done with before the first call of CommandHost::WantsPause.
};

// A command's text, files and outcome are a function of these and of its entropy. Only `timeout` lets the world in.
struct CommandSpec {
  ByteView kernel;                                   // The file lib/tine/kernel. It must outlive the run.
  std::vector<std::shared_ptr<ImageMemory>> images;  // Later ones cover earlier. At most abi::command::kMostImages.
  std::vector<std::string> arguments;    // If the first has no slash, it is looked for on the environment's PATH.
  std::vector<std::string> environment;  // Each is NAME=VALUE. The kernel adds none.
  std::string folder;                    // Where it starts: an absolute path, which is made if no image has it.
  std::uint64_t seed = 0;                // For the threads' slices, the clock's start and the entropy.
  std::uint64_t cpus = 1;                // From 1 to abi::command::kMostCpus.
  std::optional<std::uint64_t> max_ticks;
  // Of the files under `folder` that it made or changed, only those are delivered whose names there match one of these,
  // by MatchesGlob. Without a list, all are.
  std::optional<std::vector<std::string>> outputs;
  std::vector<std::string> named_files;  // Globs. See LinkedFolders.

  // It is stopped, as kTimedOut, when it has used that much processor time.
  std::optional<std::chrono::nanoseconds> timeout;
  // The `calls` of a run that timed out. This one then ends with the same text, files and outcome.
  std::optional<std::uint64_t> stop_at_call;

  std::shared_ptr<const CommandResumption> from;  // Null for its start. Its `calls` are at most `stop_at_call`.

  std::uint64_t options = 0;  // See abi::command::kTraceCalls.
  CommandDebugger* debugger = nullptr;
};

// These depend on the host.
struct CommandUsage {
  // Of all its processes, and of those that it went on from. Without that of the caller's thread.
  std::chrono::nanoseconds processor_time{};
  std::uint64_t memory_bytes = 0;  // Its processes' own pages and the files it wrote, but not its LongFiles.
  std::uint64_t long_file_bytes = 0;
  std::uint64_t peak_memory_bytes = 0;
};

// See abi::command::Message::Kind::kObjection.
struct Objection {
  std::string subject;
  std::string sentence;
};

// All but `usage` is the same on every run.
struct CommandOutcome {
  abi::command::Ending ending{};
  int status = 0;  // For kExited, the exit status. For kSignalled, the signal.
  // One line on why it ended, such as "exit with status 2" or "make called ptrace, which a command cannot". Empty only
  // if it exited with 0.
  std::string reason;
  std::vector<std::string> warnings;  // Sentences, of which there are few.
  // Warnings that name the files that it looked for last, and never found. They are worth showing only if the test
  // fails, which the caller may decide by its text.
  std::vector<std::string> missing_files;
  std::map<std::string, std::uint16_t> modes;  // Of outputs. Only with abi::command::kTellsOfTree, and not for a step.
  std::vector<Objection> objections;
  std::map<std::string, std::uint64_t> given_bytes;  // Of each output that still begins with an image's bytes.
  std::string passed_names;                          // With abi::command::kPassesFilesOn: encoded abi::PassedNames.
  std::uint64_t calls = 0;                           // Log this for kTimedOut.
  std::uint64_t ticks = 0;   // Those that were counted. Without `max_ticks`, a thread that is alone has none counted.
  std::uint64_t digest = 0;  // Of all its system calls, for comparing two runs.
  bool has_met_chance = false;  // See abi::command::End.
  CommandUsage usage;
};

// Where a command's long files are, out of its memory, while it runs. Each has a number, and starts as empty.
class LongFiles {
 public:
  virtual ~LongFiles() = default;
  virtual Result<> Write(std::uint64_t file, std::uint64_t offset, ByteView bytes) = 0;
  // What is past its end reads as zeros.
  virtual Result<> Read(std::uint64_t file, std::uint64_t offset, MutableByteView bytes) = 0;
  virtual Result<> Remove(std::uint64_t file) = 0;
  // In place of CommandHost::StartOutput and the bytes. That is the end of the number.
  virtual Result<> MakeOutput(std::uint64_t file, const std::string& name, std::uint64_t size) = 0;
};

// A command that stands still.
class PausedCommand {
 public:
  virtual ~PausedCommand() = default;
  // It may be called again. An error of `save`'s, or a host that cannot list pages, does the command no harm.
  virtual Result<CommandState> Save(const SaveBlob& save) = 0;
  // How many calls it has made. Its text so far is as they left it.
  virtual std::uint64_t calls() const = 0;
};

// The caller's side. Every call comes from the thread that is in CommandRun::Run. An error ends the run and is returned
// as it is; an exception passes through too. Either way no process is left.
class CommandHost {
 public:
  virtual ~CommandHost() = default;

  // For CommandSpec::images[image]. See ImageMemory::Reader.
  virtual Result<> ReadImage(std::size_t image, std::uint64_t offset, MutableByteView bytes) = 0;

  // Called once. Kernels up to 0.7.0 make the command's entropy from this, and later ones from its seed.
  virtual std::array<std::uint8_t, 32> DrawEntropy() = 0;

  // In the order of writing, and cut into the same pieces on every run. There is no limit but the caller's.
  virtual Result<> AddText(abi::Stream stream, ByteView text) = 0;

  // After the command has ended, however it did: each output, in ascending order of name, and then its bytes in order.
  // A name is relative to the folder, has no empty part, "." or "..", and is not the folder of another.
  virtual Result<> StartOutput(const std::string& name, std::uint64_t size) = 0;
  virtual Result<> AddToOutput(ByteView bytes) = 0;

  // About ten times a second. The caller enforces its limit on memory here, by an error: that is never a test's answer.
  virtual Result<> Observe(const CommandUsage& /*usage*/) { return {}; }

  // Without them, all of its files stay in its memory until it ends.
  virtual LongFiles* long_files() { return nullptr; }

  // Asked about every 10 ms. Soon after a yes, unless the command ends first, it stands still for the next call.
  virtual bool WantsPause() { return false; }
  virtual Result<> WhilePaused(PausedCommand& /*command*/) { return {}; }
  // Asked with Observe. After a yes, it is stopped as if its `timeout` had run out.
  virtual bool WantsEnd() const { return false; }

  // A line for each system call, with abi::command::kTraceCalls.
  virtual void Trace(std::string_view /*line*/) {}
};

}  // namespace tine
