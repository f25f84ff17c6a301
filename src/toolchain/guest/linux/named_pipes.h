// Named pipes, which only the task itself can open. To the node, and to whatever renames or removes it, one is an empty
// file. Only its mode tells it apart, and that goes with it through renames and joins.
#pragma once

#include "toolchain/guest/linux/open_file.h"

namespace tine::guest {

bool IsNamedPipe(const File& file);

// These return what mknodat and open would.
long MakeNamedPipeAt(int folder, const char* path, mode_t mode);
long OpenNamedPipe(const File& file, int flags);

// To an end that was opened with no writer, poll reports no hangup until one has come and gone.
bool AwaitsFirstWriter(const OpenFile& end);

}  // namespace tine::guest
