#pragma once

#include <map>

#include "execute/command/command_processes.h"
#include "execute/command/linked_folders.h"
#include "execute/command/saved_pages.h"
#include "execute/command/slot_files.h"

namespace tine {

// Text of a kernel's, which may quote a command's names, as one short line of printable characters.
std::string PrintableLine(ByteView text);

// Checks each message of a command's kernel, and does what it asks. One that breaks the protocol ends the command as
// kFailed. See abi::command::Message.
class KernelMessages {
 public:
  KernelMessages(const CommandSpec& spec, CommandHost& host, const CommandProcesses& processes, SlotFiles& files);

  // Removes the whole messages at the start of `received`, up to the one that ends the command.
  Result<> Take(Bytes& received);
  // Ends the command, with no outputs.
  void FailKernel(std::string_view what_it_did);

  // The count of its calls, if it is waiting for the reply to kPaused.
  std::optional<std::uint64_t> paused_at() const { return paused_at_; }
  // The payload of a kStopped, if it is waiting for the reply to that.
  const std::optional<Bytes>& stopped_with() const { return stopped_with_; }
  // Until it pauses again, `exchange` serves its pages. That may be null.
  void Reply(abi::command::Reply reply, PageExchange* exchange);
  void set_exchange(PageExchange* exchange) { exchange_ = exchange; }

  bool has_ended() const { return has_ended_; }
  // Until then, it has only warnings.
  const CommandOutcome& outcome() const { return outcome_; }
  const std::map<std::string, abi::command::Output>& outputs() const { return outputs_; }

 private:
  // Each is false if the message is malformed.
  Result<bool> Obey(abi::command::Message::Kind kind, ByteView payload);
  Result<bool> Load(ByteView payload);
  Result<bool> UsePieces(abi::command::Message::Kind kind, ByteView payload);
  Result<bool> Exchange(ByteView payload);
  bool AddOutput(ByteView payload);
  bool AddPassedName(ByteView payload);
  void CountName(std::size_t size_bytes);
  bool End(ByteView payload);

  const CommandSpec& spec_;
  CommandHost& host_;
  const CommandProcesses& processes_;
  SlotFiles& files_;
  PageExchange* exchange_ = nullptr;
  std::optional<std::uint64_t> paused_at_;
  std::optional<Bytes> stopped_with_;
  bool has_ended_ = false;
  CommandOutcome outcome_;
  std::map<std::string, abi::command::Output> outputs_;
  LinkedFolders::Targets linked_targets_;
  std::optional<LinkedFolders> linked_folders_;  // From the first output on.
  std::vector<std::string> last_names_;          // Under which the last output is delivered.
  bool has_dropped_waveform_ = false;
  std::uint64_t output_name_bytes_ = 0;
};

}  // namespace tine
