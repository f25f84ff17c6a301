// Simulates 64 patterns at a time, one in each bit of a word. A fault is followed only as far as it changes something.
#pragma once

#include <cstdint>
#include <queue>
#include <random>

#include "faults.h"

using Bits = std::uint64_t;
using Values = std::vector<Bits>;  // Of each net.

Bits Evaluate(const Net& gate, auto value_at_pin) {
  Bits value = value_at_pin(0);
  for (int pin = 1; pin < std::ssize(gate.inputs); ++pin) {
    const Bits next = value_at_pin(pin);
    value = gate.function == Net::kAnd ? value & next : gate.function == Net::kOr ? value | next : value ^ next;
  }
  return gate.inverts ? ~value : value;
}

inline Values SimulateGoodCircuit(const Netlist& nets, std::mt19937_64& random) {
  Values good;
  good.reserve(nets.size());
  for (const Net& net : nets) {
    good.push_back(net.function == Net::kInput ? random()
                                               : Evaluate(net, [&](int pin) { return good[net.inputs[pin]]; }));
  }
  return good;
}

class FaultSimulator {
 public:
  explicit FaultSimulator(const Netlist& nets) : nets_(nets), wrong_(nets.size()) {}

  // Whether the fault changes an output for any of the patterns.
  bool Detects(const Values& good, const Fault& fault) {
    const Bits stuck = fault.stuck_at ? ~Bits{0} : 0;
    if (fault.pin == Fault::kOutputBranch) return good[fault.net] != stuck;

    const Net& site = nets_[fault.net];
    const auto at_site = [&](int pin) { return pin == fault.pin ? stuck : good[site.inputs[pin]]; };
    bool detected = Set(fault.net, good[fault.net] ^ (fault.pin == Fault::kStem ? stuck : Evaluate(site, at_site)));
    for (int last = fault.net; !pending_.empty();) {
      const int net = pending_.top();
      pending_.pop();
      if (detected || net == last) continue;
      last = net;
      const std::vector<int>& inputs = nets_[net].inputs;
      const auto faulty = [&](int pin) { return good[inputs[pin]] ^ wrong_[inputs[pin]]; };
      detected = Set(net, good[net] ^ Evaluate(nets_[net], faulty));
    }
    for (; !touched_.empty(); touched_.pop_back()) wrong_[touched_.back()] = 0;
    return detected;
  }

 private:
  // Returns whether an output is now wrong.
  bool Set(int net, Bits wrong) {
    if (wrong == 0) return false;
    wrong_[net] = wrong;
    touched_.push_back(net);
    for (int reader : nets_[net].readers) pending_.push(reader);
    return nets_[net].outputs > 0;
  }

  const Netlist& nets_;
  Values wrong_;  // Where the faulty circuit differs from the good one.
  std::vector<int> touched_;
  std::priority_queue<int, std::vector<int>, std::greater<>> pending_;  // Gates to evaluate, in the netlist's order.
};
