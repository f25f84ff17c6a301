// The runtime's side of abi/outbox.h.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "abi/outbox.h"

namespace tine::guest {

using RecordKind = abi::OutboxRecord::Kind;

// Before each call that the outbox might have spared. It opens after a few, since its memory costs about as much.
void NoteCallToWrite();
bool IsOutboxOpen();
// As a child starts.
void CloseOutbox();

// False if the outbox is closed, or a call would be cheaper. The caller must then make one.
bool PutInOutbox(RecordKind kind, std::string_view name, std::uint64_t place, std::span<const char> data);

}  // namespace tine::guest
