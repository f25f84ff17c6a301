// For a program built with -fprofile-generate. Clang's runtime writes a profile only from an exit handler, and a child
// runs none. Its counters are never merged either (compiler/program.ld), so each child writes a profile of its own.
#pragma once

namespace tine::guest {

void StartChildsProfile();
void WriteChildsProfile();

}  // namespace tine::guest
