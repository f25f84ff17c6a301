// What a bench and the steps around it tell each other of its working folder. See abi/passed_names.h.
#pragma once

namespace tine::guest {

// Each does nothing unless the test has steps.
void TakePassedNames(bool is_boot);
void PassNamesOn();

}  // namespace tine::guest
