// What a bench and the steps around it tell each other of its working folder. See abi/passed_names.h.
#pragma once

#include <string_view>

namespace tine::guest {

// Each does nothing unless the test has steps.
void TakePassedNames();
void PassNamesOn();
void NoteAgeForSteps(std::string_view stored_name);

}  // namespace tine::guest
