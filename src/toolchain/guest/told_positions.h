#pragma once

namespace tine::guest {

// While one lives, no position counts as told to the program: zlib seeks to the end only to append there.
class InGzopen {
 public:
  InGzopen();
  ~InGzopen();
  InGzopen(const InGzopen&) = delete;
  InGzopen& operator=(const InGzopen&) = delete;
};

}  // namespace tine::guest
