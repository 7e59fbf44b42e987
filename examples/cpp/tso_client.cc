// A C++ client of `tso agent`, over a Unix socket, that needs no library.
//
// It reads one tenant's ID from each line of its input, and prints a timestamp for that tenant:
//
//	g++ -std=c++17 -o tso_client tso_client.cc && echo 1 | ./tso_client run/tso.sock
//
// The agent routes, batches and rides out failovers. All that is left for a client is to reconnect if the agent restarts.

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <iostream>
#include <optional>
#include <stdexcept>
#include <string>
#include <thread>

using namespace std::chrono_literals;

// Oracle is one connection to the agent. Give each thread its own.
class Oracle {
 public:
  explicit Oracle(std::string path) : path_(std::move(path)) {}
  Oracle(const Oracle&) = delete;
  ~Oracle() { Disconnect(); }

  // Next returns a timestamp larger than any that the tenant had received when the call began. It throws if the request
  // can never succeed, or has been failing for longer than the oracle promises to take.
  uint64_t Next(uint64_t tenant) {
    const auto deadline = std::chrono::steady_clock::now() + 10s;
    while (true) {
      auto response = Post("/v1/tenants/" + std::to_string(tenant) + "/timestamps");
      if (!response) {
        Disconnect();  // Otherwise a late answer would be taken for the next call's, and could be too old.
      } else if (response->status == 200) {
        return std::stoull(After(response->body, R"("first":")"));
      } else if (response->status != 503) {
        throw std::runtime_error(response->body);
      }
      if (std::chrono::steady_clock::now() > deadline) {
        throw std::runtime_error(response ? response->body : "no agent answers at " + path_);
      }
      std::this_thread::sleep_for(10ms);  // Any request may be repeated.
    }
  }

 private:
  struct Response {
    int status;
    std::string body;
  };

  // Post returns nothing if the connection failed.
  std::optional<Response> Post(const std::string& target) {
    const std::string request = "POST " + target + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n";
    if (!Connect() || send(socket_, request.data(), request.size(), MSG_NOSIGNAL) != ssize_t(request.size())) {
      return std::nullopt;
    }
    std::string text;
    char buffer[1024];
    for (ssize_t size; (size = recv(socket_, buffer, sizeof buffer, 0)) > 0;) {
      text.append(buffer, size);
      const std::string body = After(text, "\r\n\r\n");
      if (!body.empty() && body.size() == std::stoul(After(text, "Content-Length: "))) {
        return Response{std::stoi(After(text, " ")), body};
      }
    }
    return std::nullopt;
  }

  bool Connect() {
    if (socket_ >= 0) return true;
    socket_ = socket(AF_UNIX, SOCK_STREAM, 0);
    const timeval timeout{6, 0};  // A running agent answers within 5 s.
    setsockopt(socket_, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    sockaddr_un address{};
    address.sun_family = AF_UNIX;
    path_.copy(address.sun_path, sizeof address.sun_path - 1);
    return connect(socket_, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0;
  }

  void Disconnect() {
    if (socket_ >= 0) close(socket_);
    socket_ = -1;
  }

  // After returns what follows the first marker in a text, or "" if there is none.
  static std::string After(const std::string& text, const std::string& marker) {
    const size_t at = text.find(marker);
    return at == std::string::npos ? "" : text.substr(at + marker.size());
  }

  const std::string path_;
  int socket_ = -1;
};

int main(int argc, char** argv) try {
  if (argc != 2) throw std::runtime_error("usage: tso_client SOCKET");
  Oracle oracle(argv[1]);
  for (uint64_t tenant; std::cin >> tenant;) {
    std::cout << oracle.Next(tenant) << std::endl;
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << std::endl;
  return 1;
}
