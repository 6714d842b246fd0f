// One TLS connection to a node, with at most one HTTP/1.1 request in flight.
#pragma once

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <strings.h>
#include <unistd.h>

#include <cstring>
#include <ranges>
#include <utility>

#include "options.h"
#include "recorder.h"

constexpr double HANDSHAKE_TIMEOUT_SECONDS = 10, PLAIN_TIMEOUT_SECONDS = 3;
inline SSL_CTX* tls_context;

// Verifies each distinct certificate once, because the driver's cores must outlast the nodes'.
inline int verify_certificate(X509_STORE_CTX* store, void*) {
    static std::vector<X509*> verified;
    X509* certificate = X509_STORE_CTX_get0_cert(store);
    for (X509* other : verified)
        if (!X509_cmp(other, certificate)) return 1;
    if (X509_verify_cert(store) != 1) return 0;
    X509_up_ref(verified.emplace_back(certificate));
    return 1;
}

// The client offers only `group` and, like the SDK, resumes no session.
// The nodes keep their host's TLS settings.
inline void create_tls_context(const std::string& ca_path, const std::string& group) {
    tls_context = SSL_CTX_new(TLS_client_method());
    SSL_CTX_set_verify(tls_context, SSL_VERIFY_PEER, nullptr);
    SSL_CTX_set_cert_verify_callback(tls_context, verify_certificate, nullptr);
    SSL_CTX_set_mode(tls_context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_read_ahead(tls_context, 1);
    if (!SSL_CTX_load_verify_locations(tls_context, ca_path.c_str(), nullptr) ||
        !SSL_CTX_set1_curves_list(tls_context, group.c_str()))
        throw std::runtime_error("OpenSSL refuses ca_path " + ca_path + " or tls_group " + group);
}

struct Response {
    // 0 if no response arrived.
    int status = 0;
    // The problem code, or the name of the transport failure.
    std::string code{};
    std::string head{}, body{};
    int node = 0;
    // Since the attempt began, with any handshake.
    double seconds = 0;

    // Returns an empty string if the header is absent.
    std::string get_header(const std::string& name) const {
        const char* line = strcasestr(head.c_str(), ("\r\n" + name + ": ").c_str());
        if (!line) return "";
        const char* value = line + name.size() + 4;
        return {value, strcspn(value, "\r")};
    }
};
using ResponseHandler = std::function<void(const Response&)>;

class Connection : public EventHandler, public std::enable_shared_from_this<Connection> {
  public:
    static inline uint32_t established_count = 0;
    const int node;
    bool is_established = false;
    // Whether another node has answered the request in flight.
    bool is_overtaken = false;

    // `kind` is that of the first request.
    Connection(uint32_t site_index, int node, std::string_view kind)
        : node(node), site_index(site_index), kind(kind) {}
    bool is_closed() const { return descriptor < 0; }
    bool is_idle() const { return !is_closed() && !on_response; }

    // Exhausted descriptors or ports are the driver's failure, not the cluster's, so they throw.
    void open_socket() {
        sockaddr_in source{AF_INET, 0, {inet_addr(get_options().source_address.c_str())}, {}};
        uint16_t port = std::stoi(get_options().node_ports[node]);
        in_addr address{inet_addr(get_options().node_addresses[node].c_str())};
        sockaddr_in target{AF_INET, htons(port), address, {}};
        int enabled = 1;
        descriptor = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
        if (descriptor < 0 ||
            setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled) ||
            setsockopt(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled, sizeof enabled) ||
            bind(descriptor, (sockaddr*)&source, sizeof source) ||
            (connect(descriptor, (sockaddr*)&target, sizeof target) && errno != EINPROGRESS))
            throw std::system_error(errno, std::generic_category(), "opening a connection");
        counters["connection " + std::string(kind)]++;
        loop.register_handler(descriptor, weak_from_this());
        double seconds = get_options().is_plain ? PLAIN_TIMEOUT_SECONDS : HANDSHAKE_TIMEOUT_SECONDS;
        loop.call_later(seconds, [weak = weak_from_this()] {
            if (auto self = weak.lock(); self && !self->is_established)
                self->close_socket("connect_timeout");
        });
    }

    // Calls `handler` exactly once, and never before this function has returned.
    void send_request(std::string request, double timeout_seconds, ResponseHandler handler) {
        output = std::move(request);
        on_response = std::move(handler);
        loop.call_later(timeout_seconds, [weak = weak_from_this(), number = ++request_count] {
            if (auto self = weak.lock(); self && self->on_response && self->request_count == number)
                self->close_socket("timeout");
        });
        if (is_established) write_request();
    }

    // A request in flight fails with `code`.
    void close_socket(const char* code) {
        if (is_closed()) return;
        SSL_free(tls);
        close(std::exchange(descriptor, -1));
        established_count -= is_established;
        if (on_response)
            loop.call_later(
                0, [handler = std::exchange(on_response, {}), code] { handler({0, code}); });
    }

    void handle_events(uint32_t events) override {
        if (!is_closed() && !tls) start_tls(events);
        if (!is_closed() && !is_established) continue_handshake();
        if (!is_closed() && is_established && !output.empty()) write_request();
        if (!is_closed() && is_established) read_response();
    }

  private:
    const uint32_t site_index;
    const std::string_view kind;
    const double open_time = get_time();
    int descriptor = -1;
    SSL* tls = nullptr;
    uint64_t request_count = 0;
    std::string output, input;
    ResponseHandler on_response;

    void close_unless_blocked(int result, const char* code) {
        int error = SSL_get_error(tls, result);
        if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return;
        if (ERR_GET_REASON(ERR_peek_last_error()) == SSL_R_CERTIFICATE_VERIFY_FAILED)
            code = "invalid_certificate";
        ERR_clear_error();
        close_socket(code);
    }

    // A connection that TCP has not established costs no key share.
    void start_tls(uint32_t events) {
        if (events & EPOLLERR) return close_socket("connection_refused");
        tls = SSL_new(tls_context);
        const char* host = get_options().node_hosts[node].c_str();
        if (!X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls), host)) SSL_set1_host(tls, host);
        SSL_set_fd(tls, descriptor);
    }

    void continue_handshake() {
        if (int result = SSL_connect(tls); result != 1)
            return close_unless_blocked(result, "closed_before_handshake");
        is_established = true;
        established_count++;
        write_record({.kind = Kind::HANDSHAKE,
                      .site_index = site_index,
                      .node = uint32_t(node),
                      .due_time = open_time});
        counters["handshake " + std::string(kind)]++;
    }

    void write_request() {
        if (int result = SSL_write(tls, output.data(), output.size()); result <= 0)
            return close_unless_blocked(result, "connection_lost");
        std::string().swap(output);
    }

    void read_response() {
        char buffer[16384];
        int result;
        while ((result = SSL_read(tls, buffer, sizeof buffer)) > 0) input.append(buffer, result);
        Response response = parse_response();
        auto handler = response.status ? std::exchange(on_response, {}) : nullptr;
        is_overtaken &= !handler;
        close_unless_blocked(result, "connection_lost");
        if (response.get_header("Connection") == "close") close_socket("connection_lost");
        if (handler) handler(response);
    }

    // Consumes `input` if it holds a whole response, and otherwise returns status 0.
    Response parse_response() {
        size_t head_size = input.find("\r\n\r\n");
        if (head_size == input.npos) return {};
        Response response{.head = input.substr(0, head_size), .node = node};
        size_t body_size = atol(response.get_header("Content-Length").c_str());
        if (input.size() < head_size + 4 + body_size) return {};
        response.status = atoi(input.c_str() + strcspn(input.c_str(), " "));
        response.body = input.substr(head_size + 4);
        std::string().swap(input);
        const std::string &body = response.body, key = "\"code\":\"";
        if (size_t start = response.status >= 400 ? body.find(key) : body.npos;
            start != body.npos) {
            start += key.size();
            response.code = body.substr(start, body.find('"', start) - start);
        }
        return response;
    }
};
