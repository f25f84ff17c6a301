// The task's stdout and stderr, below stdio. Text is gathered here, so that std::endl does not cost a call to the node.
#pragma once

#include <string_view>

#include "abi/calls.h"

namespace tine::guest {

void WriteText(abi::Stream stream, std::string_view text);

// Hands the node what has been gathered here. It takes what is in the outbox by itself.
void SendText();

}  // namespace tine::guest
