// Broadcasts on ns-3's IEEE 802.15.4. channel_ns3.py builds and feeds it.
// In: the frame's size, the loss at 1 m in dB, the radios' places, and each frame's radio and time.
// Out: the frame and the hearer of each reception.

#include <ns3/core-module.h>
#include <ns3/lr-wpan-module.h>
#include <ns3/mobility-module.h>
#include <ns3/propagation-module.h>
#include <ns3/spectrum-module.h>

#include <cstring>
#include <iostream>

using namespace ns3;

static void Heard(uint32_t hearer, McpsDataIndicationParams, Ptr<Packet> packet)
{
    uint32_t frame;
    packet->CopyData(reinterpret_cast<uint8_t*>(&frame), sizeof frame);
    std::cout << frame << ' ' << hearer << '\n';
}

static void Broadcast(Ptr<LrWpanMac> mac, uint32_t frame, uint32_t size)
{
    std::vector<uint8_t> payload(size);
    std::memcpy(payload.data(), &frame, sizeof frame);
    McpsDataRequestParams request;
    request.m_srcAddrMode = request.m_dstAddrMode = SHORT_ADDR;
    request.m_dstAddr = Mac16Address("ff:ff");
    mac->McpsDataRequest(request, Create<Packet>(payload.data(), size));
}

int main()
{
    uint32_t size, radios;
    double lossDb;
    std::cin >> size >> lossDb >> radios;
    auto loss = CreateObject<LogDistancePropagationLossModel>();
    loss->SetPathLossExponent(3.5);
    loss->SetReference(1, lossDb);
    auto channel = CreateObject<SingleModelSpectrumChannel>();
    channel->AddPropagationLossModel(loss);
    channel->SetPropagationDelayModel(CreateObject<ConstantSpeedPropagationDelayModel>());

    std::vector<Ptr<LrWpanMac>> macs;
    for (uint32_t radio = 0; radio < radios; radio++)
    {
        double x, y;
        std::cin >> x >> y;
        auto place = CreateObject<ConstantPositionMobilityModel>();
        place->SetPosition(Vector(x, y, 0));
        auto device = CreateObject<LrWpanNetDevice>();
        device->SetAddress(Mac16Address::Allocate());
        device->SetChannel(channel);
        CreateObject<Node>()->AddDevice(device);
        device->GetPhy()->SetMobility(place);
        device->GetCsmaCa()->SetMacMaxCSMABackoffs(8);
        device->GetMac()->SetMcpsDataIndicationCallback(MakeBoundCallback(&Heard, radio));
        macs.push_back(device->GetMac());
    }
    uint32_t radio;
    double at;
    for (uint32_t frame = 0; std::cin >> radio >> at; frame++)
    {
        Simulator::Schedule(Seconds(at), &Broadcast, macs[radio], frame, size);
    }
    Simulator::Run();
}
