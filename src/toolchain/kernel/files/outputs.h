#pragma once

namespace tine::kernel {

// Tells the node of each regular file under the test's folder that it made, changed or gave a name. `without_mapped`
// leaves out those whose bytes may have changed since the last call.
void SendOutputs(bool without_mapped);

}  // namespace tine::kernel
