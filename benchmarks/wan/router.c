/* Delays, limits and drops the packets of a TUN device, and returns them to the kernel.

   Usage: router DEVICE DELAY_US RATE_KBIT LOSS_PPM

   Host H has the local address 10.1.H, and is reached at 10.2.H, where H takes 16 bits. A packet from 10.1.A
   to 10.2.B returns as one from 10.2.A to 10.1.B, which has the same checksums. Each host but CLIENT_HOST has
   a link of RATE_KBIT in each direction. Those from there up to LAST_MOBILE_HOST are on 4G: each adds its own
   round trip of 60 to 300 ms, and loses 1% each way. The router prints a line once the device exists, and its counters
   when standard input closes. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum {
    THREAD_COUNT = 4,
    CLIENT_HOST = 1,
    LAST_MOBILE_HOST = 1023,
    MIN_MOBILE_DELAY_US = 30000,
    MOBILE_DELAY_RANGE_US = 120000,
    MOBILE_LOSS_PPM = 10000,
    MAX_PACKET_BYTES = 1500,
    ETHERNET_HEADER_BYTES = 14,
    MAX_QUEUED_PACKET_COUNT = 1 << 16,
    MAX_READ_COUNT = 32,
    /* A link drops the packets that would wait longer. */
    MAX_QUEUE_US = 250000,
    /* A thread that sleeps for less wakes up for nearly every packet. */
    MIN_SLEEP_US = 200,
    SOURCE_OFFSET = 12,
    DESTINATION_OFFSET = 16,
};

typedef struct {
    int64_t due_us, sequence;
    int size, has_arrived;
    uint8_t data[MAX_PACKET_BYTES];
} Packet;

/* The kernel keeps each TCP connection on one of the device's queues. */
typedef struct {
    int descriptor, packet_count;
    unsigned seed;
    int64_t sequence, delivered_count, lost_count, overflow_count, lateness_us;
    Packet *heap[MAX_QUEUED_PACKET_COUNT];
} Queue;

static int64_t delay_us, rate_kbit, loss_ppm;
static _Atomic int64_t uplink_free_us[1 << 16], downlink_free_us[1 << 16];
static Queue queues[THREAD_COUNT];

static int64_t get_time_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000LL + now.tv_nsec / 1000;
}

static int is_earlier(const Packet *first, const Packet *second) {
    return first->due_us != second->due_us ? first->due_us < second->due_us : first->sequence < second->sequence;
}

static void push_packet(Queue *queue, Packet *packet) {
    int index = queue->packet_count++;
    for (; index && is_earlier(packet, queue->heap[(index - 1) / 2]); index = (index - 1) / 2)
        queue->heap[index] = queue->heap[(index - 1) / 2];
    queue->heap[index] = packet;
}

static Packet *pop_packet(Queue *queue) {
    Packet **heap = queue->heap, *first = heap[0], *last = heap[--queue->packet_count];
    int index = 0;
    for (int child; (child = 2 * index + 1) < queue->packet_count; index = child) {
        child += child + 1 < queue->packet_count && is_earlier(heap[child + 1], heap[child]);
        if (!is_earlier(heap[child], last)) break;
        heap[index] = heap[child];
    }
    heap[index] = last;
    return first;
}

/* Queues the packet until it has passed the link of the host at `offset` and `extra_us`, or drops it. */
static void enter_link(Queue *queue, Packet *packet, _Atomic int64_t *free_us, int offset, int64_t extra_us) {
    int host = packet->data[offset + 2] << 8 | packet->data[offset + 3];
    int64_t end_us = packet->due_us, previous_us = free_us[host];
    if (queue->packet_count == MAX_QUEUED_PACKET_COUNT || previous_us > packet->due_us + MAX_QUEUE_US) {
        queue->overflow_count++;
        free(packet);
        return;
    }
    if (host != CLIENT_HOST) {
        int64_t duration_us = 8000 * (packet->size + ETHERNET_HEADER_BYTES) / rate_kbit;
        do end_us = (previous_us > packet->due_us ? previous_us : packet->due_us) + duration_us;
        while (!atomic_compare_exchange_weak(&free_us[host], &previous_us, end_us));
    }
    if (host > CLIENT_HOST && host <= LAST_MOBILE_HOST) {
        if (rand_r(&queue->seed) % 1000000 < MOBILE_LOSS_PPM) {
            queue->lost_count++;
            free(packet);
            return;
        }
        /* Multiples of the golden ratio spread any number of hosts evenly. */
        extra_us += MIN_MOBILE_DELAY_US + host * 618 % 1000 * MOBILE_DELAY_RANGE_US / 1000;
    }
    packet->due_us = end_us + extra_us;
    push_packet(queue, packet);
}

static void read_packets(Queue *queue) {
    for (int count = 0; count < MAX_READ_COUNT; count++) {
        Packet *packet = malloc(sizeof *packet);
        packet->size = read(queue->descriptor, packet->data, MAX_PACKET_BYTES);
        if (packet->size <= 0 || packet->data[0] >> 4 != 4) {
            free(packet);
            return;
        }
        packet->due_us = get_time_us(), packet->sequence = queue->sequence++, packet->has_arrived = 0;
        enter_link(queue, packet, uplink_free_us, SOURCE_OFFSET, delay_us);
    }
}

static void advance_packet(Queue *queue, Packet *packet) {
    if (packet->has_arrived) {
        packet->data[SOURCE_OFFSET + 1] = 2, packet->data[DESTINATION_OFFSET + 1] = 1;
        queue->lateness_us += get_time_us() - packet->due_us;
        queue->delivered_count += write(queue->descriptor, packet->data, packet->size) > 0;
        free(packet);
    } else if (rand_r(&queue->seed) % 1000000 < loss_ppm) {
        queue->lost_count++;
        free(packet);
    } else {
        packet->has_arrived = 1;
        enter_link(queue, packet, downlink_free_us, DESTINATION_OFFSET, 0);
    }
}

static void *run_queue(void *argument) {
    Queue *queue = argument;
    prctl(PR_SET_TIMERSLACK, 1000);
    for (;;) {
        int64_t sleep_us = queue->packet_count ? queue->heap[0]->due_us - get_time_us() : 500000;
        struct timespec timeout = {0, 1000 * (sleep_us > MIN_SLEEP_US ? sleep_us : MIN_SLEEP_US)};
        timeout.tv_sec = timeout.tv_nsec / 1000000000, timeout.tv_nsec %= 1000000000;
        ppoll(&(struct pollfd){queue->descriptor, POLLIN, 0}, 1, &timeout, NULL);
        read_packets(queue);
        for (int64_t now_us = get_time_us(); queue->packet_count && queue->heap[0]->due_us <= now_us;)
            advance_packet(queue, pop_packet(queue));
    }
    return NULL;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 5) return 2;
    delay_us = atoll(arguments[2]), rate_kbit = atoll(arguments[3]), loss_ppm = atoll(arguments[4]);
    /* Busy validators must not delay the network. Without the privilege, the lateness shows the effect. */
    (void)!nice(-20);
    for (Queue *queue = queues; queue < queues + THREAD_COUNT; queue++) {
        struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE};
        strncpy(request.ifr_name, arguments[1], IFNAMSIZ - 1);
        queue->descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
        queue->seed = get_time_us() * (1 + queue - queues);
        if (queue->descriptor < 0 || ioctl(queue->descriptor, TUNSETIFF, &request) < 0) {
            perror("/dev/net/tun");
            return 1;
        }
        pthread_create(&(pthread_t){0}, NULL, run_queue, queue);
    }
    puts("ready");
    fflush(stdout);
    getchar();
    int64_t delivered_count = 0, lost_count = 0, overflow_count = 0, lateness_us = 0;
    for (Queue *queue = queues; queue < queues + THREAD_COUNT; queue++) {
        delivered_count += queue->delivered_count, lost_count += queue->lost_count;
        overflow_count += queue->overflow_count, lateness_us += queue->lateness_us;
    }
    printf("Packets: %ld delivered, %.2f ms late on average; %ld lost, %ld dropped by a full queue\n",
           delivered_count, lateness_us / 1000.0 / (delivered_count + !delivered_count), lost_count, overflow_count);
    return 0;
}
