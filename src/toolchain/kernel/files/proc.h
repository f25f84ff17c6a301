#pragma once

#include "toolchain/kernel/process/process.h"

namespace tine::kernel {

// Makes /proc and /sys, over whatever the images have there; and, where they lack them, /tmp and a few files of /etc.
void AddMachineFiles();

// /proc/ID, or the folder of one of its threads under that. In process_files.cc.
InodePointer MakeProcessFolder(int process, int thread, bool lists_threads);

// Its contents are made as it is opened.
InodePointer MakeTextFile(std::function<std::string()> text);

}  // namespace tine::kernel
