#pragma once

#include <string>

#include "base/device_path.h"
#include "inspect/argument.h"

// The devices of a record in a listing. A name can have any byte but 0, so each byte that is not
// printable ASCII, and each of `"%=\`, is written as %XX.

namespace flowring {

/// Returns ` iifname=lan iifgroup=1 oifname=wan oifgroup=2`, or those members of a JSON object with
/// a comma before each. An absent name or group has no field.
std::string format_device_fields(const DevicePath& path, bool is_json);

/// An empty text is an absent name or group. Throws std::invalid_argument.
Device parse_device(const Argument& name, const Argument& group);

}  // namespace flowring
