// Standing still for the node, which may then take a checkpoint; and going on from one. The command cannot tell.
#pragma once

namespace tine::kernel {

// Between two rounds of the main loop, in a process that has a space.
void Pause();

// In the first process, when the shared file is a checkpoint's: makes every process as it was, and pauses.
void Resume();

}  // namespace tine::kernel
