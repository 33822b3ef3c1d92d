#pragma once

#include <stdexcept>
#include <string>

namespace flowring {

enum HttpStatus : int {
  kHttpOk = 200,
  kHttpBadRequest = 400,
  kHttpUnauthorized = 401,
  kHttpNotFound = 404,
  kHttpConflict = 409,            ///< The controller refused the command.
  kHttpGone = 410,                ///< The command had no effect, and needs its body again.
  kHttpPreconditionFailed = 412,  ///< The command had no effect, and needs a new fencing token.
  kHttpContentTooLarge = 413,
  kHttpInternalError = 500,
  kHttpUnavailable = 503,  ///< This controller does not lead, or is stopping.
  kHttpTimeout = 504,
};

/// An error response of the admin API.
class HttpError : public std::runtime_error {
 public:
  HttpError(int status, const std::string& message) : runtime_error(message), status_(status) {}

  int get_status() const { return status_; }

 private:
  int status_;
};

}  // namespace flowring
