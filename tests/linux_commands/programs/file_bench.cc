// A bench that needs nothing of Tine's. It does what each of its arguments says: VERB, VERB=NAME or VERB=NAME,TEXT.
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <iterator>
#include <set>
#include <string>

namespace {

namespace fs = std::filesystem;

std::string Read(const fs::path& path) {
  std::ifstream file(path);
  return file && !fs::is_directory(path) ? std::string(std::istreambuf_iterator<char>(file), {}) : "none\n";
}

// Natively it also has the list's folder, whose names all begin with "old".
void ShowTree(const fs::path& folder) {
  const std::set<fs::path> paths(fs::directory_iterator(folder), {});
  for (const fs::path& path : paths) {
    if (path.filename().native().starts_with("old")) continue;
    std::cout << path.native() << (fs::is_directory(path) ? "/\n" : ": " + Read(path));
    if (fs::is_directory(path) && !fs::is_symlink(path)) ShowTree(path);
  }
}

void Obey(const std::string& verb, const fs::path& name, const std::string& text) {
  std::error_code error;
  if (verb == "write" || verb == "append" || verb == "move") {
    fs::create_directories(fs::path("." / (verb == "move" ? fs::path(text) : name)).parent_path(), error);
  }
  if (verb == "write") std::ofstream(name) << text << '\n';
  if (verb == "append") std::ofstream(name, std::ios::app) << text << '\n';
  if (verb == "move" && fs::is_regular_file(name)) fs::rename(name, text, error);
  if (verb == "remove") fs::remove_all(name, error);
  if (verb == "mkdir") fs::create_directories(name, error);
  if (verb == "show") std::cout << Read(name);
  if (verb == "tree") ShowTree(".");
  if (verb == "say") std::cout << name.native() << '\n';
  if (verb == "warn") std::cerr << name.native() << '\n';
  if (verb == "need" && !fs::exists(name)) std::exit(4);
}

}  // namespace

int main(int argc, char** argv) {
  for (int i = 1; i < argc; ++i) {
    const std::string order = argv[i];
    const std::size_t equals = order.find('='), comma = order.find(',');
    Obey(order.substr(0, equals), equals == std::string::npos ? "" : order.substr(equals + 1, comma - equals - 1),
         comma == std::string::npos ? "" : order.substr(comma + 1));
  }
}
