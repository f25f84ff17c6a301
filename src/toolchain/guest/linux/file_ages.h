// The order in which a bench wrote its files, for its `after`. It follows Linux's times of modification without reading
// the clock. See abi::PassedName::Kind::kDated.
#pragma once

#include <ctime>
#include <string_view>

#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// All else does nothing unless they are kept.
void KeepAges(bool are_kept);

void DateNow(std::string_view path);
void DateAt(std::string_view path, timespec time);
// For an input that becomes an output, though nothing has been written to it.
void KeepDate(std::string_view path);
void MoveDate(std::string_view from, std::string_view to);

// As a child starts, as a task ends, and in its parent: a child's writes count as made at its join. They are encoded
// abi::PassedNames.
void InheritAges();
PrivateVector<char> NewDates();
void AdoptDates(std::string_view dates);

}  // namespace tine::guest
