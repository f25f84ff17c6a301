// Which numbers a task gives to the files that it opens.
//
// A join can bring a stream that a child left open, and its number must never be that of another file. So each depth
// has numbers of its own, and one that a joined child left open is given out by nobody who comes after that join.
#pragma once

#include "toolchain/guest/heap/range_set.h"

namespace tine::guest {

// What a stream holds in place of a number that means something else in the parent.
inline constexpr int kChildsDescriptor = 0x7FFF'FFFF;

// The first of this task's numbers, from `least` on, that no child has left open. Fails the task if there is none.
int NextOwnNumber(int least);
bool IsOwnNumber(int descriptor);

// Whether a child that this task or an ancestor joined left it open. Any use of it but closing it fails the task.
bool IsChildsDescriptor(int descriptor);
void NoteChildsDescriptors(Range numbers);

}  // namespace tine::guest
