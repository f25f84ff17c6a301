// Single stuck-at faults, on every stem and every fan-out branch.
#pragma once

#include "netlist.h"

struct Fault {
  static constexpr int kStem = -1, kOutputBranch = -2;

  int net;
  int pin;  // One of the above, or the branch to that input of the net's gate.
  bool stuck_at;
};

struct FaultList {
  std::size_t total = 0;
  std::vector<Fault> collapsed;  // One of each class of equivalent faults.
};

// Whether a fault on a gate's input is equivalent to one on its output.
inline bool PassesThrough(const Net& gate, bool stuck_at) {
  return gate.inputs.size() == 1 || gate.function == (stuck_at ? Net::kOr : Net::kAnd);
}

inline FaultList ListFaults(const Netlist& nets) {
  FaultList list;
  // `gate` is the one gate that the line goes to, if any.
  const auto add_line = [&](int net, int pin, const Net* gate) {
    for (bool stuck_at : {false, true}) {
      ++list.total;
      if (gate == nullptr || !PassesThrough(*gate, stuck_at)) list.collapsed.push_back({net, pin, stuck_at});
    }
  };
  for (int n = 0; n < std::ssize(nets); ++n) {
    const Net& net = nets[n];
    add_line(n, Fault::kStem, net.fan_out() == 1 && net.outputs == 0 ? &nets[net.readers[0]] : nullptr);
    for (int i = 0; i < net.outputs && net.fan_out() > 1; ++i) add_line(n, Fault::kOutputBranch, nullptr);
    for (int pin = 0; pin < std::ssize(net.inputs); ++pin) {
      if (nets[net.inputs[pin]].fan_out() > 1) add_line(n, pin, &net);
    }
  }
  return list;
}

// Such as "a sa0", "a->z.1 sa1" or "a->output sa0".
inline std::string Describe(const Netlist& nets, const Fault& fault) {
  std::string line = nets[fault.net].name;
  if (fault.pin == Fault::kOutputBranch) line += "->output";
  if (fault.pin >= 0)
    line = nets[nets[fault.net].inputs[fault.pin]].name + "->" + line + "." + std::to_string(fault.pin);
  return line + (fault.stuck_at ? " sa1" : " sa0");
}
