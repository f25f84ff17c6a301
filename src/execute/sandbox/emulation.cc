#include "execute/sandbox/emulation.h"

#include "execute/program/processor.h"

namespace tine {
namespace {

using monitor::Order;
using monitor::Registers;

void EmulateCpuid(Registers& registers) {
  const CpuidAnswer answer = AnswerCpuid(registers[REG_RAX], registers[REG_RCX]);
  registers.Set(REG_RAX, answer.eax);
  registers.Set(REG_RBX, answer.ebx);
  registers.Set(REG_RCX, answer.ecx);
  registers.Set(REG_RDX, answer.edx);
}

}  // namespace

std::optional<Order> Emulate(const Program& program, abi::Address thread_pointer, Fault& fault) {
  const std::optional<Instruction> instruction = TrappedInstruction(program, fault);
  if (!instruction) return std::nullopt;
  Registers& registers = fault.registers;
  Order order = {.action = Order::Action::kResume};
  const auto operand = [&] {
    return OperandAddress(program.OriginalAt(registers[REG_RIP]), ForAddresses(registers, thread_pointer));
  };
  switch (instruction->kind) {
    case Instruction::Kind::kCpuid:
      EmulateCpuid(registers);
      break;
    case Instruction::Kind::kXgetbv:
      registers.Set(REG_RAX, kEnabledStateComponents);
      registers.Set(REG_RDX, 0);
      break;
    case Instruction::Kind::kStoreX87Environment:
      order.action = Order::Action::kStoreX87Environment;
      order.target = *operand();
      break;
    case Instruction::Kind::kStoreX87Status:
      order.action = operand() ? Order::Action::kStoreX87Status : Order::Action::kLoadX87Status;
      order.target = operand().value_or(0);
      break;
    case Instruction::Kind::kLoadMxcsr:
      order.action = Order::Action::kLoadMxcsr;
      order.target = *operand();
      break;
    case Instruction::Kind::kPartialRemainder:
      order.action = Order::Action::kRemainder;
      break;
    case Instruction::Kind::kNearestPartialRemainder:
      order.action = Order::Action::kNearestRemainder;
      break;
    default:
      return std::nullopt;
  }
  registers.Set(REG_RIP, registers[REG_RIP] + instruction->length);
  return order;
}

}  // namespace tine
