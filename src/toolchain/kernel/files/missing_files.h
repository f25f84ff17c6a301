// Programs look for many files that they can do without, and for others in many places. So only names that were never
// found anywhere are reported, and of those only the last few.
#pragma once

#include <string>

namespace tine::kernel {

void NoteMissingFile(const std::string& absolute_path);
void NoteFoundFile(std::string_view path);
void ReportMissingFiles();

}  // namespace tine::kernel
