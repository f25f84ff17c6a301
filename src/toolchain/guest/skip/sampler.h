// Samples which signals of a model change, evenly over a task of unknown length. See abi/activity.h.
#pragma once

#include "abi/layout.h"
#include "abi/skipping.h"

namespace tine::guest::skip {

// As each evaluation begins, of a model that lists its signals. `table` is that of its modules.
void Sample(const abi::skip::Model& model, abi::Address table);

// A model is being destroyed, so a sample that has begun may not end.
void DropOpenSamples();

// As a task ends well. Few of a job's tasks write anything.
void WriteActivity();

}  // namespace tine::guest::skip
