#pragma once

#include "tools/doctor/checks.h"

namespace tine::doctor {

// Whether `tine debug` can use the gdb on the PATH.
Finding CheckGdb();

}  // namespace tine::doctor
