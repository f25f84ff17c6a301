#pragma once

#include "tools/report/profile.h"

namespace tine {

struct Advice {
  std::string cause;
  std::string sentence;
};

// Names whatever cost the most core time, by the report's figures, and what a user can do about it.
Advice Advise(const ProfileReport& report);

// Such as "1.25 s" or "40 us".
std::string DescribeTime(ProfileReport::Seconds time);

}  // namespace tine
