// A file that was its parent's stdout or stderr at the fork is a stream of text in a child. Its join adds that text to
// the file, before whatever the child appended in other ways. These keep the child from seeing the difference.
#pragma once

#include "toolchain/guest/linux/descriptors.h"

namespace tine::guest {

// In place, so that the descriptor's duplicates follow.
void Detach(const SharedFile& open, abi::Stream stream);
bool HasDetachedFiles();
void NoteText(abi::Stream stream);
// A join may bring text, and appends.
void NoteJoinForDetached();

// Before an append. From then on, the streams that lead to that output append too, so that the order is kept.
void Reattach(std::string_view path);
// When a scratch file loses its name.
void ForgetDetached(std::string_view path);

// These fail the task if it is about to miss its own text: by reading the stream, or the file, or by finding its end.
void CheckIsNotDetached(const OpenFile& open);
void CheckLacksNoText(std::string_view path, bool is_at_end);

}  // namespace tine::guest
