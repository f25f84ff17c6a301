// Files have no times, so update_existing would keep the old bytes in silence.
//
// failure: update_existing is not supported
// input: word=new
// file: copy=new

#include <filesystem>

int main() {
  using enum std::filesystem::copy_options;
  std::filesystem::copy_file("/in/word", "/out/copy", update_existing);
  std::filesystem::copy_file("/in/word", "/out/copy", overwrite_existing);
  std::filesystem::copy("/in/word", "/out/copy", update_existing);
}
