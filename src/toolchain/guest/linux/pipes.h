// Pipes, between a task and its tools or within a task. They are private memory, so a child has a copy of each.
// Nothing here waits: see waiting_calls.cc.
#pragma once

#include "toolchain/guest/linux/open_file.h"

namespace tine::guest {

// A pipe that holds this much is not ready for a write. One that is ready takes any amount.
inline constexpr std::size_t kPipeBytes = 64 << 10;

long MakePipe(int* descriptors, int flags);

// Each takes a file of FileKind::kPipe.
void BeginPipe(const File& pipe);       // Before its first end is opened.
std::size_t BytesIn(const File& pipe);  // Fails the task if it has no position there.
bool HasRoomIn(const File& pipe);
bool HasReader(const File& pipe);
bool HasWriter(const File& pipe);
std::size_t TakeFromPipe(const File& pipe, std::span<char> bytes);
// Returns what write(2) would.
long AddToPipe(const File& pipe, std::span<const char> bytes);

// The task has taken bytes that a FILE had read ahead at the fork.
void NoteTookReadAhead(const File& pipe);
bool HasPositionIn(const File& pipe);

// A child that uses this pipe has a tool of its own, so its join does nothing to it.
void NoteIsTools(const File& pipe);

// As a child starts, as it ends, and in its parent. What a child that keeps everything has left in an inherited pipe is
// added at its join. If it took any of the parent's bytes, then the parent has no position there.
void InheritPipes();
PrivateVector<char> PipeChanges();
void AdoptPipeChanges(std::span<const char> changes);

}  // namespace tine::guest
