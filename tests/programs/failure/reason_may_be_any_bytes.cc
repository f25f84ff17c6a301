// A reason that is not UTF-8 still makes a well-formed result.
//
// failure: begin.*end

#include <tine/tine.h>
#include <unistd.h>

#include <stdexcept>

int main() {
  tine::fork([] { throw std::runtime_error("begin \xff\xfe \"\\ \x01 \xc3 end"); }).join();
}
