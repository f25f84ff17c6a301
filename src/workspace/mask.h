#pragma once

#include "base/bytes.h"
#include "base/fields.h"

namespace tine {

// A set of the bytes of one block, in compact form.
class Mask {
 public:
  bool empty() const { return code_.empty(); }
  TINE_FIELDS(code_)

 private:
  Bytes code_;
};

}  // namespace tine
