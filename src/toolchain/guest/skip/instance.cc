#include "toolchain/guest/skip/instance.h"

namespace tine::guest::skip {

using abi::skip::kLocalsAlignment;
using abi::skip::Scope;

const abi::skip::Part& Details::described() const { return instance->function.parts[part]; }

std::span<const abi::skip::Use> Details::uses() const {
  const abi::skip::Function& function = instance->function;
  return {function.uses + (part == 0 ? 0 : function.parts[part - 1].uses_end), function.uses + described().uses_end};
}

Instance::Instance(const abi::skip::Function& function, abi::Address module, Segment* caller)
    : module(module),
      function(function),
      segments(caller == nullptr ? function.segment_count : 0),
      locals_(function.locals_bytes == 0 ? 0 : function.locals_bytes + kLocalsAlignment) {
  for (std::uint64_t segment = 0, part = 0; segment < function.segment_count; ++segment) {
    for (; part < function.segment_ends[segment]; ++part) Append(part, caller == nullptr ? segments[segment] : *caller);
  }
}

Instance::~Instance() {
  for (Instance* callee : callees_) {
    callee->~Instance();
    PrivateAllocator<Instance>().deallocate(callee, 1);
  }
}

void Instance::Append(std::uint64_t part, Segment& segment) {
  const abi::skip::Part& described = function.parts[part];
  const bool is_call = described.is_call != 0;
  const abi::Address target = is_call ? AddressOf(described.base) + described.offset_bytes : module;
  if (described.callee != nullptr && described.callee->is_flat != 0) {
    callees_.push_back(new (PrivateAllocator<Instance>().allocate(1)) Instance(*described.callee, target, &segment));
    return;
  }
  segment.chunks.push_back(
      {.code = described.code, .module = target, .locals = AddressOf(Scope::kLocals), .is_call = is_call});
  segment.details.push_back({.instance = this, .part = part});
}

abi::Address Instance::AddressOf(std::int64_t base) const {
  if (base == Scope::kSelf) return module;
  if (base != Scope::kLocals) return *reinterpret_cast<abi::Address*>(module + base);
  return (reinterpret_cast<abi::Address>(locals_.data()) + kLocalsAlignment - 1) & -kLocalsAlignment;
}

abi::Address Instance::AddressOf(const abi::skip::Use& use) const {
  const Scope& scope = function.scopes[use.scope];
  return AddressOf(scope.base) + scope.offset_bytes + use.offset_bytes;
}

}  // namespace tine::guest::skip
