// A pass needs evidence. The kernel sees each simulator that it knows begin and end, whatever a script does with its
// text, its files and its exit status. See journal/evidence-for-a-pass.md.
#pragma once

#include <string>
#include <vector>

#include "toolchain/kernel/files/inode.h"

namespace tine::kernel {

// The running process has become this program. With abi::command::kSeesStops, a `vvp -n` becomes `vvp -N`.
void NoteProgram(const Inode& program, std::vector<std::string>& arguments);
// It has mapped that file as code.
void NoteLibrary(const Inode& library);
// That process has been sent a signal.
void NoteSignalToSimulator(int process, int signal);
// It is ending, and still has its files.
void NoteEndOfSimulator(int wait_status);

// As the test ends. If it was cut short, its last simulators owe no results.
void CheckSimulators(bool is_cut_short);
// The file is being sent as an output of that name, by which it may be one of the test's logs.
void NoteOutputOfSimulator(const Inode& file, std::string_view name);
// After those: sends the node whatever speaks against a pass.
void SendObjections();

// Whether Icarus, GHDL or cocotb has. None of them takes its seed from entropy.
bool HasRunSimulator();
// Whether cocotb has run with no seed given, and so has taken one from the clock.
bool HasCocotbSeededItself();

}  // namespace tine::kernel
