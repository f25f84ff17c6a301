// The part of Sandbox that moves a program's registers out of one process and into another.

#include "execute/sandbox/sandbox.h"

namespace tine {
namespace {

using monitor::Order;
using monitor::Report;

Result<> Expect(Report::Event event, Result<Report> report) {
  if (TRY(std::move(report)).event == event) return {};
  return Fail(ErrorKind::kUnavailable, "a task's sandbox did not stop where it was told to");
}

}  // namespace

bool Sandbox::CanSaveProcessor(const Stop& stop) const {
  // The monitor's stand-ins for instructions can fault, and have variables of their own.
  return std::holds_alternative<GateCall>(stop) ||
         (!std::holds_alternative<Crash>(stop) && !abi::kMonitor.Contains(control().registers[REG_RIP]));
}

Result<ProcessorState> Sandbox::SaveProcessor(const Stop& stop) {
  const auto* call = std::get_if<GateCall>(&stop);
  if (call != nullptr) TRY(Expect(Report::Event::kFault, Exchange({.action = Order::Action::kTrapInGate})));
  TRY(Expect(Report::Event::kFault, Exchange({.action = Order::Action::kShowVectorState})));
  monitor::Registers& registers = control().registers;
  if (call != nullptr) {
    registers.Set(REG_RIP, abi::kGate);
    registers.Set(REG_RDI, call->call);
    registers.Set(REG_RSI, call->arguments);
  }
  const ProcessorState state = ProcessorState::Of(registers, control().vector_state);
  if (call != nullptr) TRY(Expect(Report::Event::kGateCall, Exchange({.action = Order::Action::kResume})));
  return state;
}

Result<Stop> Sandbox::ContinueFrom(const ProcessorState& state) {
  // Only the return from a signal can load every register, and there is no code at address 0.
  TRY(Expect(Report::Event::kFault, Exchange({.action = Order::Action::kEnter})));
  TRY(Expect(Report::Event::kFault, Exchange({.action = Order::Action::kShowVectorState})));
  state.CopyTo(control().registers, control().vector_state);
  return tracer_ ? TimerExpired() : Continue();
}

}  // namespace tine
