#pragma once

#include <vector>

#include "execute/sandbox/control.h"

namespace tine {

// Whether their order matters.
bool Interfere(const monitor::Change& a, const monitor::Change& b);

// What is parked only to be unparked a few changes later goes straight to its new place. The outcome is the same,
// except that a closed mapping of the same offsets which was parked earlier is not replaced, and so stays.
void MoveDirectly(std::vector<monitor::Change>& changes);

}  // namespace tine
