// A pass needs evidence. The kernel sees each simulator that it knows begin and end, whatever a script does with its
// text, its files and its exit status. See journal/evidence-for-a-pass.md.
#pragma once

#include <string>
#include <vector>

#include "toolchain/kernel/files/inode.h"
#include "toolchain/kernel/memory/user.h"

namespace tine::kernel {

struct Process;

// The running process has become this program. With abi::command::kSeesStops, a `vvp -n` becomes `vvp -N`.
void NoteProgram(const Inode& program, std::vector<std::string>& arguments);
// It has mapped that file as code.
void NoteLibrary(const Inode& library);
// It is about to write these bytes.
void NoteWrite(int descriptor, const File& file, const Buffers& bytes);
// It is ending, and still has its files.
void NoteEndOfSimulator(int wait_status);
void NoteHandledSignal(const Process& process, int signal);

// Sends the node whatever speaks against a pass. If the test was cut short, its last simulators owe no results.
void ReportSimulators(bool is_cut_short);

// Whether Icarus, GHDL or cocotb has. None of them takes its seed from entropy.
bool HasRunSimulator();
// Whether cocotb has run with no seed given, and so has taken one from the clock.
bool HasCocotbSeededItself();

}  // namespace tine::kernel
