#pragma once

#include <functional>
#include <map>

#include "execute/command/command.h"

namespace tine {

// Checks each message of a command's kernel, and does what it asks. One that breaks the protocol ends the command as
// kFailed. See abi::command::Message.
class KernelMessages {
 public:
  KernelMessages(const CommandSpec& spec, CommandHost& host, std::function<void()> reply)
      : spec_(spec), host_(host), reply_(std::move(reply)) {}

  // Removes the whole messages at the start of `received`, up to the one that ends the command.
  Result<> Take(Bytes& received);
  // Ends the command, with no outputs.
  void FailKernel(std::string_view what_it_did);

  bool has_ended() const { return has_ended_; }
  // These are for when it has.
  const CommandOutcome& outcome() const { return outcome_; }
  const std::map<std::string, abi::command::Output>& outputs() const { return outputs_; }

 private:
  // Each is false if the message is malformed.
  Result<bool> Obey(abi::command::Message::Kind kind, ByteView payload);
  Result<bool> Load(ByteView payload);
  bool AddOutput(ByteView payload);
  bool End(ByteView payload);

  const CommandSpec& spec_;
  CommandHost& host_;
  const std::function<void()> reply_;
  bool has_ended_ = false;
  CommandOutcome outcome_;
  std::map<std::string, abi::command::Output> outputs_;
  std::uint64_t output_name_bytes_ = 0;
};

}  // namespace tine
